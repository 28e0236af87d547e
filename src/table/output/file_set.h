// The files of an --output-file that is a directory or a glob, and their form in a result.
#pragma once

#include <filesystem>
#include <map>

#include "datatype/packed_value.h"

namespace metacomm {

// Returns the paths in `directory` that `pattern` may match, in any order. Throws kSystem.
std::vector<std::filesystem::path> ExpandPattern(const std::filesystem::path& directory,
                                                 const std::string& pattern);
// Returns the regular files that `pattern` matches, and those below the directories that it matches, relative
// to `directory` and in ascending order. A pattern that is the path of a file or directory matches only that.
std::vector<std::string> ListMatchingFiles(const std::filesystem::path& directory,
                                           const std::string& pattern);
// The same for the directories without entries.
std::vector<std::string> ListEmptyDirectories(const std::filesystem::path& directory,
                                              const std::string& pattern);

// {paths: char[], contents: byte[][]}. A line feed ends each path. Those of empty directories follow those of
// the files, and end with a slash.
TypePtr MakeFileSetType();
// Appends the packed value. Throws InvalidOutput if a path has a line feed.
void PackFileSet(const std::filesystem::path& directory, const std::vector<std::string>& paths,
                 const std::vector<std::string>& empty_directories, Bytes& output);
// Returns the path and the contents of each file.
std::vector<std::pair<std::string_view, ByteView>> UnpackFileSet(ByteView packed);
std::vector<std::string_view> UnpackEmptyDirectories(ByteView packed);

// By output name: for each file of its set, the number of distinct modification times before its own. They
// vary between executions of a deterministic model, so they are in a field that nothing compares or exports.
using TimeRanks = std::map<std::string, std::vector<uint32_t>>;
std::vector<uint32_t> RankModificationTimes(const std::filesystem::path& directory,
                                            const std::vector<std::string>& paths);
Field MakeTimeRankField();
void PackTimeRanks(const TimeRanks& ranks, Bytes& output);
// Returns none if `type`, a record, lacks that field.
TimeRanks UnpackTimeRanks(const TypePtr& type, ByteView packed_record);

}  // namespace metacomm
