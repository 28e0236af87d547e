#include "bindings/python/stored_call.h"

#include <fmt/format.h>
#include <unistd.h>

#include <utility>

#include "base/checksum.h"
#include "base/files/file_system.h"
#include "datatype/packed_value.h"
#include "wire/directory_layout.h"

namespace metacomm::python {
namespace {

// It depends on the contents, so replacing a call's file replaces its function in the same step.
std::string GetFunctionFileName(ByteView function) {
  return fmt::format("{:016x}{}", ComputeChecksum(function), kFunctionFileExtension);
}

}  // namespace

std::string GetCallDirectory(const std::string& output_directory) { return output_directory + "/calls"; }

std::string GetCallPath(const std::string& output_directory, uint64_t first_unit_id) {
  return fmt::format("{}/{:016x}.call", GetCallDirectory(output_directory), first_unit_id);
}

uint64_t ComputeCallDigest(const StoredCall& call) {
  return ComputeChecksum(call.shared_inputs,
                         ComputeChecksum(Serialize(std::pair(call.code_digests, call.definition.options))));
}

void WriteCall(const std::string& path, StoredCall call) {
  GetPosixFileSystem().CreateDirectories(GetParentDirectory(path));
  if (call.format_version >= 3 && !call.definition.function.empty()) {
    const SharedBytes function = std::exchange(call.definition.function, {});
    call.function_record.file_name = GetFunctionFileName(function);
    ReplaceFile(GetParentDirectory(path) + "/" + call.function_record.file_name, AsText(function),
                {.is_private = true});
  }
  ByteWriter writer;
  writer.WriteFixed(call.format_version);
  WriteValue(writer, call);
  if (call.format_version >= 3) WriteValue(writer, call.function_record);
  writer.WriteFixed(ComputeChecksum(writer.bytes()));
  ReplaceFile(path, AsText(writer.bytes()));
}

std::optional<StoredCall> ReadCall(const std::string& path) {
  std::optional<std::string> contents = ReadFileIfExists(path);
  if (!contents) return std::nullopt;
  return ParseCall(std::move(*contents), path);
}

StoredCall ParseCall(std::string contents, const std::string& path) {
  const auto owner = std::make_shared<const std::string>(std::move(contents));
  const SharedBytes file(owner, AsBytes(*owner));
  const size_t size = file.size() - sizeof(uint64_t);
  if (file.size() < sizeof(uint32_t) + sizeof(uint64_t) ||
      LoadBigEndian<uint64_t>(file.data() + size) != ComputeChecksum(file.view().first(size))) {
    throw Error(ErrorCode::kCorruption, path + " is damaged");
  }
  const auto version = LoadBigEndian<uint32_t>(file.data());
  if (version == 0 || version > kCallFormatVersion) {
    throw Error(ErrorCode::kCorruption, fmt::format("{} has format version {}; expected at most {}", path,
                                                    version, kCallFormatVersion));
  }
  const SharedBytes body = file.Slice(sizeof(uint32_t), size - sizeof(uint32_t));
  ByteReader reader(body);
  StoredCall call{.format_version = version};
  ReadValue(reader, body, call);
  if (version >= 3) ReadValue(reader, body, call.function_record);
  return call;
}

StoredCall ReadFirstCall(const std::string& output_directory) {
  const std::string path = GetCallPath(output_directory, 0);
  std::optional<StoredCall> call = ReadCall(path);
  if (!call) throw Error(ErrorCode::kInvalidArgument, "this host cannot find " + path);
  return std::move(*call);
}

std::optional<SharedBytes> ReadFunction(const std::string& output_directory, const StoredCall& call) {
  const std::string& name = call.function_record.file_name;
  if (name.empty()) return call.definition.function;
  const std::optional<std::string> contents =
      ReadFileIfExists(GetCallDirectory(output_directory) + "/" + name);
  if (!contents || GetFunctionFileName(AsBytes(*contents)) != name) return std::nullopt;
  return SharedBytes::Copy(AsBytes(*contents));
}

void RepairFirstCall(const std::string& output_directory, const StoredCall& call) {
  const std::string path = GetCallPath(output_directory, 0);
  std::optional<StoredCall> stored = ReadCall(path);
  if (!stored || stored->code_digests != call.code_digests ||
      access(GetCallDirectory(output_directory).c_str(), W_OK) != 0 ||
      ReadFunction(output_directory, *stored))
    return;
  stored->definition.function = call.definition.function;
  WriteCall(path, std::move(*stored));
}

CallRows::CallRows(const StoredCall& call)
    : type_(ParseType(call.definition.input_type)), columns_(call.columns), offsets_(columns_.size()) {
  for (size_t index = 0; index < columns_.size(); ++index) {
    const Type& type = *type_->fields().at(index).type;
    if (type.has_fixed_size()) continue;
    std::vector<size_t>& offsets = offsets_[index] = {0};
    while (offsets.size() <= call.row_count)
      offsets.push_back(offsets.back() + MeasureValue(type, columns_[index].view().subspan(offsets.back())));
  }
}

ByteView CallRows::GetCell(uint64_t row_index, size_t column_index) const {
  const ByteView column = columns_[column_index];
  if (const std::vector<size_t>& offsets = offsets_[column_index]; !offsets.empty())
    return column.subspan(offsets[row_index], offsets[row_index + 1] - offsets[row_index]);
  const size_t size = type_->fields()[column_index].type->size();
  return column.subspan(row_index * size, size);
}

void CallRows::AppendRow(uint64_t row_index, Bytes& output) const {
  for (size_t index = 0; index < columns_.size(); ++index) {
    const ByteView cell = GetCell(row_index, index);
    output.insert(output.end(), cell.begin(), cell.end());
  }
}

}  // namespace metacomm::python
