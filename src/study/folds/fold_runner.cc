#include "study/folds/fold_runner.h"

#include <fmt/format.h>

#include <filesystem>

#include "table/output/output_declaration.h"

namespace metacomm {
namespace {

constexpr std::string_view kPartialField = "partial_summary";

Field MakeBytesField(std::string_view name) {
  return {std::string(name), Type::MakeVariableArray(Type::MakeScalar(CType::kByte, Abi{}))};
}

TypePtr PackBytesField(std::string_view name, ByteView bytes, Bytes& output) {
  PackVariableArray(bytes.size(), bytes, output);
  return Type::MakeRecord({MakeBytesField(name)});
}

ByteSource OpenStoredPartial(const std::vector<BlobReference>& segments, BlobReader& reader) {
  std::vector<ByteSource> sources;
  for (const BlobReference& segment : segments) {
    const ByteSource blob = OpenBlob(segment, reader);
    sources.push_back(
        blob.Slice(kArrayLengthSize, LoadBigEndian<uint32_t>(blob.read_range(0, kArrayLengthSize).data())));
  }
  return ByteSource::Concatenate(std::move(sources));
}

// Stores the segments of a partial, and appends their references to a result.
class SegmentWriter {
 public:
  SegmentWriter(const FoldStore& store, Bytes& output) : store_(store), output_(output) {}

  void Write(ByteView bytes) {
    while (!bytes.empty()) {
      if (segment_.size() == kArrayLengthSize + store_.segment_size) StoreSegment();
      const ByteView part =
          bytes.first(std::min(bytes.size(), kArrayLengthSize + store_.segment_size - segment_.size()));
      segment_.insert(segment_.end(), part.begin(), part.end());
      bytes = bytes.subspan(part.size());
    }
  }

  // Returns the type of the result.
  TypePtr Finish() {
    StoreSegment();
    return Type::MakeRecord(std::move(fields_));
  }

 private:
  void StoreSegment() {
    StoreBigEndian(segment_.data(), static_cast<uint32_t>(segment_.size() - kArrayLengthSize));
    Field field = MakeBytesField(kPartialField);
    SetStorePolicy(field, StorePolicy::kTemporary);
    const TypePtr type = StoreFields(*Type::MakeRecord({field}), segment_,
                                     [&](BlobId id, const std::string& name, const SharedBytes& contents) {
                                       id.field_index = fields_.size();
                                       return store_.write_blob(id, name, contents);
                                     });
    fields_.push_back(type->fields().front());
    if (fields_.size() > 1) fields_.back().name += fmt::format("_{}", fields_.size());
    output_.insert(output_.end(), segment_.begin(), segment_.end());
    segment_.assign(kArrayLengthSize, 0);
  }

  const FoldStore& store_;
  Bytes& output_;
  Bytes segment_ = Bytes(kArrayLengthSize);
  std::vector<Field> fields_;
};

TypePtr FoldStatistics(const FoldInput& input, const FoldStore& store, Bytes& output) {
  FieldFolder folder(input.definition, {.may_list_members = true}, std::filesystem::temp_directory_path());
  for (const auto& segments : input.partials) folder.AddPartial(OpenStoredPartial(segments, store.reader));
  for (const StoredMember& member : input.members) folder.AddMember(member, store.reader);
  if (!input.floor.empty()) folder.SetFloor(OpenStoredPartial(input.floor, store.reader));
  SegmentWriter writer(store, output);
  folder.WritePartial([&](ByteView bytes) { writer.Write(bytes); });
  return writer.Finish();
}

std::vector<BlobReference> ListInputBlobs(const FoldInput& input) {
  std::vector<BlobReference> references;
  for (const StoredMember& member : input.members) {
    for (const StoredArray& array : member.arrays) references.push_back(array.reference);
  }
  for (const auto& segments : input.partials)
    references.insert(references.end(), segments.begin(), segments.end());
  references.insert(references.end(), input.floor.begin(), input.floor.end());
  return references;
}

TypePtr ComputeFoldResult(const FoldInput& input, const FoldStore& store, Bytes& output) {
  BlobReader& reader = store.reader;
  if (input.kind == FoldPlan::Kind::kStatistics || input.kind == FoldPlan::Kind::kFloor)
    return FoldStatistics(input, store, output);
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

ExecutionOutcome RunFold(ByteView serialized_input, const FoldStore& store, Bytes& output) {
  const auto input = Deserialize<FoldInput>(SharedBytes::Copy(serialized_input));
  const size_t initial_size = output.size();
  try {
    if (input.kind != FoldPlan::Kind::kTransfer) store.reader.PrefetchBlobs(ListInputBlobs(input));
    TypePtr type = ComputeFoldResult(input, store, output);
    store.reader.PrefetchBlobs({});
    return {.result_type = std::move(type)};
  } catch (const BlobUnavailable&) {
    throw;
  } catch (const Error& error) {
    output.resize(initial_size);
    const std::string message = fmt::format("summary {}: {}", input.summary_name, error.what());
    if (error.code() == ErrorCode::kInvalidArgument)
      return {.result_type = PackBytesField(kFoldRefusalField, AsBytes(message), output)};
    const bool is_host_fault = error.code() == ErrorCode::kDiskFull || error.code() == ErrorCode::kSystem;
    return {is_host_fault ? ExecutionOutcome::Kind::kHostFault : ExecutionOutcome::Kind::kFailure, message};
  }
}

}  // namespace metacomm
