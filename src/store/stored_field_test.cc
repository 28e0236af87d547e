#include "store/stored_field.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "datatype/field_attributes.h"
#include "store/blob_directory.h"
#include "testing/simulated_file_system.h"

namespace metacomm {
namespace {

// A record of a scalar, a stored grid of several chunks with a coordinate, and a temporary byte string.
class StoredFieldTest : public testing::Test, protected BlobReader {
 protected:
  StoredFieldTest() {
    const TypePtr number = Type::MakeScalar(CType::kFloat, ParseAbi("ppc32"));
    std::vector<Field> fields = {{"peak", number},
                                 {"depth", Type::MakeArray(number, {kBlobChunkSize / 2}), "m"},
                                 {"depth.x", Type::MakeArray(number, {2})},
                                 {"notes", Type::MakeArray(Type::MakeScalar(CType::kByte, Abi{}), {3})}};
    fields[2].attributes[kCoordinateOfAttribute] = "depth";
    plain_type_ = Type::MakeRecord(fields);
    SetStorePolicy(fields[1], StorePolicy::kSite);
    SetStorePolicy(fields[3], StorePolicy::kTemporary);
    result_.resize(plain_type_->size());
    std::iota(result_.begin(), result_.end(), 0);
    logged_result_ = result_;
    logged_type_ = StoreFields(*Type::MakeRecord(fields), logged_result_,
                               [&](BlobId id, const std::string&, const SharedBytes& contents) {
                                 id.unit_id = 7;
                                 directory_.WriteOriginal(id, contents, 1);
                                 return BlobReference{id, 2};
                               });
  }

  void ReadRange(const BlobReference& reference, uint64_t offset, uint64_t size,
                 const std::function<void(ByteView)>& consume) override {
    VisitChunkRange(reference.id, offset, size, consume, [&](uint64_t index, uint64_t) {
      if (const std::optional<BlobChunk> chunk = directory_.ReadChunk(reference.id, index))
        return chunk->contents;
      throw BlobUnavailable(ErrorCode::kNotFound, reference, "missing");
    });
  }

  SimulatedFileSystem disk_;
  BlobDirectory directory_{disk_, "/store"};
  TypePtr plain_type_, logged_type_;
  Bytes result_, logged_result_;
};

TEST_F(StoredFieldTest, ResultIsRestoredExactlyAfterPowerLoss) {
  disk_.LosePower(true);
  EXPECT_LT(logged_result_.size(), 100U);
  EXPECT_EQ(RestoreType(logged_type_)->id(), plain_type_->id());
  EXPECT_EQ(RestoreResult(*logged_type_, logged_result_, *this), result_);
}

TEST_F(StoredFieldTest, UnselectedFieldsAreNeitherReadNorKept) {
  const std::vector<StoredField> fields = ListStoredFields(*logged_type_, logged_result_);
  ASSERT_EQ(fields.size(), 2U);
  EXPECT_EQ(fields[1].policy, StorePolicy::kTemporary);
  EXPECT_EQ(fields[1].reference.id.field_index, 1U);
  directory_.RemoveBlob({fields[0].reference.id});
  const auto is_selected = [](const std::string& name) { return name == "notes"; };
  EXPECT_EQ(RestoreType(logged_type_, is_selected)->size(), 7U);
  EXPECT_EQ(RestoreResult(*logged_type_, logged_result_, *this, is_selected).back(), result_.back());
  EXPECT_THROW(RestoreResult(*logged_type_, logged_result_, *this), BlobUnavailable);
}

TEST_F(StoredFieldTest, FieldIsTheSameWhetherStoredOrNot) {
  const FieldValue stored = ReadField(*logged_type_, SharedBytes::Copy(logged_result_), "depth", *this);
  const FieldValue plain = ReadField(*plain_type_, SharedBytes::Copy(result_), "depth", *this);
  EXPECT_EQ(stored.type->fields().size(), 2U);
  EXPECT_EQ(stored.type->id(), plain.type->id());
  EXPECT_TRUE(std::ranges::equal(stored.bytes.view(), plain.bytes.view()));
  EXPECT_EQ(ReadStoredType(ListStoredFields(*logged_type_, logged_result_)[0].reference, *this)->id(),
            plain.type->id());
}

TEST_F(StoredFieldTest, ChunkAtAnotherOffsetIsInvalid) {
  const BlobId id = ListStoredFields(*logged_type_, logged_result_)[0].reference.id;
  const BlobChunk chunk = directory_.ReadChunk(id, 0).value();
  // The grid repeats every 256 bytes.
  EXPECT_TRUE(std::ranges::equal(chunk.contents.view(), directory_.ReadChunk(id, 1).value().contents.view()));
  EXPECT_FALSE(IsValidChunk(id, 1, chunk));
}

}  // namespace
}  // namespace metacomm
