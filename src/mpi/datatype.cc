#include "mpi/datatype.h"

#include <cstdlib>

#include "wire/job_description.h"

namespace metacomm::mpi {
namespace {

struct PredefinedType {
  MPI_Datatype handle;
  const char* name;
  CType c_type;
  std::optional<CType> index_type;  // The second member of a pair for MPI_MINLOC and MPI_MAXLOC.
};

#define SCALAR(handle, c_type) {handle, #handle, CType::c_type}
#define PAIR(handle, c_type, index_type) {handle, #handle, CType::c_type, CType::index_type}
constexpr PredefinedType kPredefinedTypes[] = {
    SCALAR(MPI_CHAR, kChar),
    SCALAR(MPI_SIGNED_CHAR, kSignedChar),
    SCALAR(MPI_UNSIGNED_CHAR, kUnsignedChar),
    SCALAR(MPI_BYTE, kByte),
    SCALAR(MPI_PACKED, kByte),
    SCALAR(MPI_WCHAR, kWchar),
    SCALAR(MPI_SHORT, kShort),
    SCALAR(MPI_UNSIGNED_SHORT, kUnsignedShort),
    SCALAR(MPI_INT, kInt),
    SCALAR(MPI_UNSIGNED, kUnsignedInt),
    SCALAR(MPI_LONG, kLong),
    SCALAR(MPI_UNSIGNED_LONG, kUnsignedLong),
    SCALAR(MPI_LONG_LONG, kLongLong),
    SCALAR(MPI_UNSIGNED_LONG_LONG, kUnsignedLongLong),
    SCALAR(MPI_FLOAT, kFloat),
    SCALAR(MPI_DOUBLE, kDouble),
    SCALAR(MPI_LONG_DOUBLE, kLongDouble),
    SCALAR(MPI_C_BOOL, kBool),
    SCALAR(MPI_INT8_T, kInt8),
    SCALAR(MPI_INT16_T, kInt16),
    SCALAR(MPI_INT32_T, kInt32),
    SCALAR(MPI_INT64_T, kInt64),
    SCALAR(MPI_UINT8_T, kUint8),
    SCALAR(MPI_UINT16_T, kUint16),
    SCALAR(MPI_UINT32_T, kUint32),
    SCALAR(MPI_UINT64_T, kUint64),
    SCALAR(MPI_AINT, kPtrdiff),
    SCALAR(MPI_OFFSET, kLongLong),
    SCALAR(MPI_COUNT, kLongLong),
    SCALAR(MPI_C_FLOAT_COMPLEX, kFloatComplex),
    SCALAR(MPI_C_DOUBLE_COMPLEX, kDoubleComplex),
    SCALAR(MPI_C_LONG_DOUBLE_COMPLEX, kLongDoubleComplex),
    SCALAR(MPI_CXX_BOOL, kBool),
    SCALAR(MPI_CXX_FLOAT_COMPLEX, kFloatComplex),
    SCALAR(MPI_CXX_DOUBLE_COMPLEX, kDoubleComplex),
    SCALAR(MPI_CXX_LONG_DOUBLE_COMPLEX, kLongDoubleComplex),
    SCALAR(MPI_CHARACTER, kChar),
    SCALAR(MPI_LOGICAL, kLogical),
    SCALAR(MPI_INTEGER, kInt32),
    SCALAR(MPI_REAL, kFloat),
    SCALAR(MPI_DOUBLE_PRECISION, kDouble),
    SCALAR(MPI_COMPLEX, kFloatComplex),
    SCALAR(MPI_DOUBLE_COMPLEX, kDoubleComplex),
    SCALAR(MPI_INTEGER1, kInt8),
    SCALAR(MPI_INTEGER2, kInt16),
    SCALAR(MPI_INTEGER4, kInt32),
    SCALAR(MPI_INTEGER8, kInt64),
    SCALAR(MPI_REAL4, kFloat),
    SCALAR(MPI_REAL8, kDouble),
    SCALAR(MPI_REAL16, kReal16),
    SCALAR(MPI_COMPLEX8, kFloatComplex),
    SCALAR(MPI_COMPLEX16, kDoubleComplex),
    SCALAR(MPI_COMPLEX32, kComplex32),
    PAIR(MPI_FLOAT_INT, kFloat, kInt),
    PAIR(MPI_DOUBLE_INT, kDouble, kInt),
    PAIR(MPI_LONG_INT, kLong, kInt),
    PAIR(MPI_2INT, kInt, kInt),
    PAIR(MPI_SHORT_INT, kShort, kInt),
    PAIR(MPI_LONG_DOUBLE_INT, kLongDouble, kInt),
    PAIR(MPI_2REAL, kFloat, kFloat),
    PAIR(MPI_2DOUBLE_PRECISION, kDouble, kDouble),
    PAIR(MPI_2INTEGER, kInt32, kInt32),
};
#undef SCALAR
#undef PAIR

MemoryTypePtr MakePredefinedLayout(const PredefinedType& type) {
  const MemoryTypePtr value = MemoryType::MakeScalar(type.c_type);
  if (!type.index_type) return value;
  const MemoryTypePtr index = MemoryType::MakeScalar(*type.index_type);
  return MemoryType::MakeStruct(
      {{"value", 0, value}, {"index", std::max(value->extent(), index->extent()), index}});
}

}  // namespace

const Abi& GetDeclaredAbi() {
  static const Abi abi = [] {
    if (std::getenv("METACOMM_JOB_DIRECTORY") == nullptr) return GetNativeAbi();
    const ProcessContext context = LoadProcessContext();
    return ParseAbi(context.job.sites.at(context.site).abi);
  }();
  return abi;
}

Datatype::Datatype(MemoryTypePtr memory_type, MPI_Datatype predefined_handle)
    : memory_type_(std::move(memory_type)), predefined_handle_(predefined_handle) {}

void Datatype::SetMemoryType(MemoryTypePtr memory_type) {
  memory_type_ = std::move(memory_type);
  if (!is_committed()) return;
  packer_.reset();
  Commit();
}

void Datatype::Commit() {
  if (is_committed()) return;
  packer_.emplace(memory_type_, GetDeclaredAbi());
  unpackers_.emplace(memory_type_, GetDeclaredAbi());
  is_identity_ = packer_->is_identity();
  packed_size_ = packer_->type()->size();
  packed_type_id_ = packer_->type()->id();
}

HandleTable<Datatype>& GetDatatypeTable() {
  // Never destroyed: exit handlers and other threads may still use it.
  static HandleTable<Datatype>& table = *[] {
    auto result = std::make_unique<HandleTable<Datatype>>(HandleKind::kDatatype, MPI_ERR_TYPE, "datatype");
    for (const PredefinedType& type : kPredefinedTypes) {
      auto datatype = std::make_shared<Datatype>(MakePredefinedLayout(type), type.handle);
      datatype->name = type.name;
      datatype->Commit();
      METACOMM_CHECK(result->Insert(std::move(datatype)) == type.handle);
    }
    return result.release();
  }();
  return table;
}

}  // namespace metacomm::mpi
