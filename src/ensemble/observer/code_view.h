// Shows the processes of a unit the code of their round's snapshot (docs/internals/observer.md). It runs in
// the observer process.
#pragma once

#include "ensemble/identity/code_snapshot.h"
#include "ensemble/observer/file_rules.h"
#include "ensemble/observer/path_redirection.h"
#include "ensemble/observer/system_calls.h"

namespace metacomm {

// Code is used where it is for as long as it equals its copy, or if the job itself has changed it. No method
// throws: without a copy, code is an input like any other file.
class CodeView {
 public:
  struct Options {
    std::string snapshot_directory;
    std::string working_directory;
    // It is called while files are copied, or while another worker copies them.
    std::function<void()> on_progress;
  };
  // `files` and `rules` must outlive this object.
  CodeView(Options options, FileEnvironment& files, FileRules& rules);
  ~CodeView();

  void SetRound(uint64_t round, CodeScope scope);
  void SetPrivateDirectories(std::vector<std::string> directories) {
    private_directories_ = std::move(directories);
  }

  // Returns whether the call will use another path than `path`, which GetOriginalPath has returned. The rules
  // then know of that use. `is_rank` is for the worker's own process, whose modules its CodePin keeps.
  bool RedirectCall(pid_t thread_id, const SystemCallStop& stop, const FilteredCall& call,
                    const std::string& path, bool is_rank, PathRedirection& redirection);
  // Returns the original of a path that a program has derived from a redirected one, and otherwise `path`.
  std::string GetOriginalPath(const std::string& path) const;

  // Call when an attempt first opens `file`, before the kernel does.
  void AddInput(const ObservedFile& file, bool is_rank);
  // The thread has tested `path`, which may be in a search path that a unit has set for itself.
  void RecordTestedPath(pid_t thread_id, const std::string& path);
  // Ends the attempt. It has a conflict if it has used the copy of changed code, and a later file.
  void FinishReport(AttemptReport& report);

 private:
  enum class Access : uint8_t { kExecute, kRead, kTest, kReadLink };
  struct Request {
    Access access = Access::kRead;
    std::string path;
    bool follows_link = true, is_rank = false;
  };
  struct Copy {
    std::string path;  // As the unit has named it.
    std::string name;  // For the report: `path`, unless that has a link of the job.
    FileState state;
  };

  // Returns nullopt for a call that may change its file.
  static std::optional<Access> FindAccess(const SystemCallStop& stop, const FilteredCall& call);
  // Returns the path that the call must use in place of request.path. For a file, it sets selected_copy_.
  std::optional<std::string> SelectPath(const Request& request);
  void RunWithProgress(const std::function<void()>& task) const;
  const CodeSnapshot* OpenSnapshot();
  bool IsPrivate(const std::string& path) const;
  bool IsLinkOfJob(const std::string& path);
  // Follows the snapshot's links where it has them and the job has not replaced them, and otherwise today's.
  std::filesystem::path ResolveAtInstant(const std::filesystem::path& path, int& link_count,
                                         bool& has_link_of_job);
  // Returns the file or directory that the snapshot has for `path`.
  std::optional<Copy> FindCopy(const std::string& path);
  // Whether something outside the job has changed or removed the original, or a link to it.
  bool IsChanged(const Copy& copy);
  // With CodeScope::kUsed, this file exists once a unit has used the original of `copy`.
  std::string GetUseMarkerPath(const Copy& copy) const;
  // Whether `path` is new code that a search path may select in place of the snapshot's.
  bool IsDisplacing(const CodeSnapshot& snapshot, const std::string& path);
  // Whether `file` is a tested directory of a search path, or code whose change the snapshot hides. The code
  // that units find is the input then, and not the existence of that path.
  bool IsCodeSearch(const ObservedFile& file);
  std::optional<std::string> SelectLink(const std::string& path);
  std::optional<std::string> SelectDirectory(const Request& request, const Copy& copy);
  std::string PrepareExecutable(const Copy& copy) const;
  // Returns a directory with the names that the original of `copy` would have without the changes of its
  // code.
  std::optional<std::string> PrepareListing(const Copy& copy);
  std::filesystem::path CreateAttemptDirectory();

  const Options options_;
  FileEnvironment& files_;
  FileRules& rules_;
  std::string base_;  // The snapshot directory without links, and with a final slash.
  std::vector<std::string> search_directories_, private_directories_;
  std::set<std::string> unit_search_directories_;  // See RecordTestedPath.
  uint64_t round_ = 0;
  CodeScope scope_ = CodeScope::kAll;
  bool has_opened_snapshot_ = false;
  std::optional<CodeSnapshot> snapshot_;
  size_t added_file_count_ = 0;
  std::optional<Copy> selected_copy_;
  // By path: the stamp at which an input was last found to be no code.
  std::unordered_map<std::string, uint64_t> data_stamps_;

  // Of the current attempt.
  std::map<std::string, Copy> used_copies_;
  std::string later_path_;  // Of code that it has used, and that is not as it was at the snapshot's instant.
  ObservedFile newest_input_;
  std::vector<std::filesystem::path> attempt_directories_;
};

}  // namespace metacomm
