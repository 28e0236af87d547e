#include "study/folds/fold_runner.h"

#include <fmt/format.h>

#include <filesystem>

#include "base/quantity.h"
#include "table/output/output_declaration.h"
#include "wire/result_batch.h"

namespace metacomm {
namespace {

// Leaves room for the blob's type description.
constexpr uint64_t kMaxPartialSize = kMaxResultSize - (1 << 20);

Field MakeBytesField(std::string_view name) {
  return {std::string(name), Type::MakeVariableArray(Type::MakeScalar(CType::kByte, Abi{}))};
}

TypePtr PackBytesField(std::string_view name, ByteView bytes, Bytes& output) {
  PackVariableArray(bytes.size(), bytes, output);
  return Type::MakeRecord({MakeBytesField(name)});
}

ByteSource OpenStoredPartial(const BlobReference& reference, BlobReader& reader) {
  const ByteSource blob = OpenBlob(reference, reader);
  return blob.Slice(kArrayLengthSize, LoadBigEndian<uint32_t>(blob.read_range(0, kArrayLengthSize).data()));
}

TypePtr FoldStatistics(const FoldInput& input, BlobReader& reader, Bytes& output) {
  FieldFolder folder(input.definition, {}, std::filesystem::temp_directory_path());
  for (const BlobReference& partial : input.partials) folder.AddPartial(OpenStoredPartial(partial, reader));
  for (const StoredMember& member : input.members) folder.AddMember(member, reader);
  const size_t offset = output.size() + kArrayLengthSize;
  output.resize(offset);
  folder.WritePartial([&](ByteView bytes) {
    if (output.size() - offset + bytes.size() > kMaxPartialSize) {
      throw Error(
          ErrorCode::kInvalidArgument,
          fmt::format("a partial summary exceeds {}. Divide its statistics among several [[summary]] tables, "
                      "or choose a coarser resolution or lower ranks",
                      FormatSize(kMaxResultSize)));
    }
    output.insert(output.end(), bytes.begin(), bytes.end());
  });
  StoreBigEndian(&output[offset - kArrayLengthSize], static_cast<uint32_t>(output.size() - offset));
  Field field = MakeBytesField("partial_summary");
  SetStorePolicy(field, StorePolicy::kTemporary);
  return Type::MakeRecord({field});
}

TypePtr ComputeFoldResult(const FoldInput& input, BlobReader& reader, Bytes& output) {
  if (input.kind == FoldPlan::Kind::kStatistics) return FoldStatistics(input, reader, output);
  if (input.kind == FoldPlan::Kind::kGroupMaximum) {
    const GroupMaximum maximum = ComputeGroupMaximum(input.members.at(0).arrays, reader);
    output.insert(output.end(), maximum.packed.begin(), maximum.packed.end());
    return maximum.type;
  }
  const ByteSource partial = OpenStoredPartial(input.partials.at(0), reader);
  const uint64_t begin = partial.size * input.chunk_index / input.chunk_count;
  const uint64_t end = partial.size * (input.chunk_index + 1) / input.chunk_count;
  return PackBytesField(kFoldChunkField, partial.read_range(begin, end - begin), output);
}

}  // namespace

ExecutionOutcome RunFold(ByteView serialized_input, BlobReader& reader, Bytes& output) {
  const auto input = Deserialize<FoldInput>(SharedBytes::Copy(serialized_input));
  const size_t initial_size = output.size();
  try {
    return {.result_type = ComputeFoldResult(input, reader, output)};
  } catch (const BlobUnavailable&) {
    throw;
  } catch (const Error& error) {
    output.resize(initial_size);
    const std::string message = fmt::format("summary {}: {}", input.summary_name, error.what());
    if (error.code() == ErrorCode::kInvalidArgument)
      return {.result_type = PackBytesField(kFoldRefusalField, AsBytes(message), output)};
    return {error.code() == ErrorCode::kDiskFull ? ExecutionOutcome::Kind::kHostFault
                                                 : ExecutionOutcome::Kind::kFailure,
            message};
  }
}

}  // namespace metacomm
