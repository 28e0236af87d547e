#include "mpi/datatype/datatype.h"

#include <algorithm>
#include <cstring>

#include "datatype/type_matching.h"
#include "mpi/datatype/block_storage.h"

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
    SCALAR(MPI_LB, kByte),
    SCALAR(MPI_UB, kByte),
};
#undef SCALAR
#undef PAIR

MemoryTypePtr MakePredefinedLayout(const PredefinedType& type) {
  if (type.handle == MPI_LB || type.handle == MPI_UB) return MemoryType::MakeStruct({});
  MemoryTypePtr value = MemoryType::MakeScalar(type.c_type);
  if (!type.index_type) return value;
  const MemoryTypePtr index = MemoryType::MakeScalar(*type.index_type);
  return MemoryType::MakeStruct(
      {{"value", 0, value}, {"index", std::max(value->extent(), index->extent()), index}});
}

[[noreturn]] void ThrowTruncation(uint64_t message_count, uint64_t capacity, const char* unit) {
  throw MpiError(MPI_ERR_TRUNCATE, "the message has " + std::to_string(message_count) + " " + unit +
                                       ", but the buffer holds " + std::to_string(capacity));
}

// The type of the first `scalar_count` scalars of consecutive values of `type`.
TypePtr MakePrefixType(const TypePtr& type, uint64_t scalar_count) {
  std::vector<Field> parts = {{"", Type::MakeArray(type, {scalar_count / type->scalar_count()})}};
  uint64_t remaining_count = scalar_count % type->scalar_count();
  if (remaining_count > 0 && type->kind() == Type::Kind::kArray) {
    parts.push_back({"", MakePrefixType(type->element(), remaining_count)});
  }
  for (const Field& field : type->fields()) {
    const uint64_t count = std::min(remaining_count, field.type->scalar_count());
    if (count > 0) parts.push_back({"", MakePrefixType(field.type, count)});
    remaining_count -= count;
  }
  return Type::MakeRecord(std::move(parts));
}

uint64_t CopyBytes(ByteView bytes, void* destination, uint64_t capacity) {
  std::copy_n(bytes.data(), std::min<uint64_t>(bytes.size(), capacity), static_cast<uint8_t*>(destination));
  if (bytes.size() > capacity) ThrowTruncation(bytes.size(), capacity, "bytes");
  return bytes.size();
}

bool HasOnlyBytes(const Type& type) { return type.size() == type.scalar_count(); }

// The type of the same values in this process's memory, without gaps.
TypePtr MakeNativeType(const Type& type) {
  if (type.kind() == Type::Kind::kArray)
    return Type::MakeArray(MakeNativeType(*type.element()), type.shape());
  if (type.kind() == Type::Kind::kScalar) {
    TypePtr scalar = Type::MakeScalar(type.c_type(), GetNativeAbi());
    if (scalar->format().encoding != Encoding::kX87) return scalar;
    throw Error(ErrorCode::kInvalidArgument, "a long double cannot be received as MPI_BYTE");
  }
  std::vector<Field> fields = type.fields();
  for (Field& field : fields) field.type = MakeNativeType(*field.type);
  return Type::MakeRecord(std::move(fields));
}

// Receives packed values as MPI_BYTE.
uint64_t CopyMemoryImage(const Type& type, ByteView packed, void* destination, uint64_t capacity) {
  if (HasOnlyBytes(type)) return CopyBytes(packed, destination, capacity);
  if (!HasFormatsOfAbi(type, GetDeclaredAbi())) {
    throw Error(ErrorCode::kConversion,
                "values of type " + DescribeType(type) + " from another ABI cannot be received as MPI_BYTE");
  }
  const TypePtr native_type = MakeNativeType(type);
  if (HasFormatsOfAbi(type, GetNativeAbi())) return CopyBytes(packed, destination, capacity);
  // The memory of a stand-in has the native formats.
  Bytes portable(GetPortableMessageSize(type, packed.size()));
  EncodePortable(type, packed, portable.data());
  return CopyBytes(DecodePortable(*native_type, portable), destination, capacity);
}

// A process that has never packed sends raw memory.
PortableForm GetMessageForm(PackedContent content) {
  return content == PackedContent::kUnpacked ? PortableForm::kCompact : GetPackedForm();
}

// `type` must have a scalar.
const Type* FindFirstScalar(const Type& type) {
  if (type.kind() == Type::Kind::kScalar) return &type;
  if (type.element()) return FindFirstScalar(*type.element());
  return FindFirstScalar(
      *std::ranges::find_if(type.fields(), [](const Field& field) { return field.type->size() > 0; })->type);
}

// The size of the image that CopyMemoryImage makes of one value.
uint64_t GetMemoryImageSize(const Type& type) {
  if (type.kind() == Type::Kind::kScalar) return MemoryType::MakeScalar(type.c_type())->data_size();
  if (type.element()) return type.element_count() * GetMemoryImageSize(*type.element());
  uint64_t size = 0;
  for (const Field& field : type.fields()) size += GetMemoryImageSize(*field.type);
  return size;
}

}  // namespace

PortableForm GetPackedForm() {
  if (HasOriginMarks()) return PortableForm::kMarked;
  return HasSeveralSites() ? PortableForm::kTagged : PortableForm::kCompact;
}

Block MakeErrorBlock(const MpiError& error) {
  return {nullptr,
          SharedBytes::Copy(AsBytes(static_cast<char>(error.error_class()) + std::string(error.what())))};
}

void ThrowIfRefused(const Block& block) {
  if (block.type) return;
  const std::string_view text = AsText(block.bytes);
  if (text.empty()) throw MpiError(MPI_ERR_OTHER, "the ranks disagree about a collective call");
  throw MpiError(static_cast<uint8_t>(text[0]), std::string(text.substr(1)));
}

Block MakeOwned(const Block& block) {
  if (!block.is_borrowed) return block;
  if (block.bytes.empty()) return {block.type};
  const auto storage = AllocateBlockStorage(block.bytes.size());
  std::copy_n(block.bytes.data(), block.bytes.size(), storage.get());
  return {block.type, {storage, {storage.get(), block.bytes.size()}}};
}

uint64_t GetPortableMessageSize(const Type& type, uint64_t packed_size) {
  return packed_size == 0 ? 0 : packed_size / type.size() * GetPortableSize(type);
}

Datatype::Datatype(MemoryTypePtr memory_type, MPI_Datatype predefined_handle)
    : memory_type_(std::move(memory_type)),
      predefined_handle_(predefined_handle),
      portable_size_(GetPortableSize(*memory_type_->packed_type())) {}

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
  message_type_ = AddOrigin(packer_->type());
  is_identity_ = packer_->is_identity();
  packed_size_ = packer_->type()->size();
  is_transferable_ = memory_type_->has_fixed_size();
}

Block Datatype::Pack(const void* source, uint64_t count) const {
  if (count * packed_size_ > PTRDIFF_MAX) throw std::bad_alloc();
  const auto size = static_cast<size_t>(count * packed_size_);
  const auto storage = AllocateBlockStorage(size);
  packer_->PackInto(source, count, storage.get());
  return {message_type(), {storage, {storage.get(), size}}};
}

Block Datatype::PackOrBorrow(const void* source, uint64_t count) const {
  if (!is_identity_) return Pack(source, count);
  return {message_type(),
          {nullptr, ByteView(static_cast<const uint8_t*>(source), static_cast<size_t>(count * packed_size_))},
          true};
}

uint64_t Datatype::Unpack(const Block& message, void* destination, uint64_t capacity) {
  if (!message.type) ThrowIfRefused(message);
  if (message.bytes.empty()) return 0;
  if (is_identity_ && message.type->id() == message_type()->id() &&
      message.bytes.size() <= capacity * packed_size_) {
    std::memmove(destination, message.bytes.data(), message.bytes.size());
    return portable_size_ == packed_size_ ? message.bytes.size()
                                          : message.bytes.size() / packed_size_ * portable_size_;
  }
  if (const std::optional<PackedContent> content = FindPackedContent(*message.type)) {
    return UnpackPackedMessage(message, *content, GetMessageForm(*content), destination, capacity);
  }
  CheckOrigin(*message.type);
  const TypePtr& type = RemoveOrigin(message.type);
  if (predefined_handle_ == MPI_PACKED) {
    RecordPackedContent(type != message.type ? PackedContent::kOwnBytes : PackedContent::kValues);
    Bytes portable(message.bytes.size() / type->size() * GetPortableSize(*type, GetPackedForm()));
    EncodePortable(*type, message.bytes, portable.data(), GetPackedForm());
    return CopyBytes(portable, destination, capacity);
  }
  if (predefined_handle_ == MPI_BYTE) return CopyMemoryImage(*type, message.bytes, destination, capacity);
  if (type == message.type || !HasOnlyBytes(*type) || HasOnlyBytes(*packed_type())) {
    return UnpackValues(type, message.bytes, destination, capacity);
  }
  CheckOrigin(*message.type, false);
  return UnpackMemoryImage(message.bytes, destination, capacity);
}

void Datatype::UnpackBuffer(ByteView buffer, void* destination, uint64_t count) {
  if (buffer.empty()) return;
  const TypePtr& type = GetPackedMessageType();
  UnpackPackedMessage({type, {nullptr, buffer}, true}, *FindPackedContent(*type), GetPackedForm(),
                      destination, count);
}

std::optional<uint64_t> Datatype::GetReceivedSize(const TypePtr& message_type, uint64_t portable_size) const {
  if (portable_size == 0 || portable_size_ == 0) return portable_size;
  const Type& own_type = *memory_type_->packed_type();
  if (const std::optional<PackedContent> content = FindPackedContent(*message_type)) {
    if (predefined_handle_ == MPI_PACKED) return portable_size;
    const std::optional<uint64_t> scalar_count =
        CountScalars(own_type, portable_size, GetMessageForm(*content));
    return scalar_count ? std::optional(GetPortableSize(own_type, *scalar_count)) : std::nullopt;
  }
  const TypePtr& type = RemoveOrigin(message_type);
  const uint64_t value_count = portable_size / GetPortableSize(*type);
  if (predefined_handle_ == MPI_PACKED) return value_count * GetPortableSize(*type, GetPackedForm());
  if (predefined_handle_ == MPI_BYTE) return value_count * GetMemoryImageSize(*type);
  if (type != message_type && HasOnlyBytes(*type) && !HasOnlyBytes(own_type)) {
    if (portable_size % memory_type_->data_size() != 0) return std::nullopt;
    return portable_size / memory_type_->data_size() * portable_size_;
  }
  // No receive takes a type that does not match, but a program may size its buffer in such units.
  if (!HaveMatchingScalars(*FindFirstScalar(*type), *FindFirstScalar(own_type))) return portable_size;
  return GetPortableSize(own_type, value_count * type->scalar_count());
}

uint64_t Datatype::UnpackPackedMessage(const Block& message, PackedContent content, PortableForm form,
                                       void* destination, uint64_t capacity) {
  // Foreign bytes among packed values are refused only where they are unpacked.
  if (content == PackedContent::kUnpacked ||
      (form != PortableForm::kMarked && has_opaque_bytes() && predefined_handle_ != MPI_PACKED)) {
    CheckOrigin(*message.type);
  }
  if (predefined_handle_ != MPI_PACKED) return UnpackPortable(message.bytes, form, destination, capacity);
  RecordPackedContent(content);
  return CopyBytes(message.bytes, destination, capacity);
}

uint64_t Datatype::UnpackMemoryImage(ByteView image, void* destination, uint64_t capacity) {
  const TypePtr& native_type = memory_type_->packed_type();
  const uint64_t value_size = memory_type_->data_size();
  if (image.size() > capacity * value_size) ThrowTruncation(image.size(), capacity * value_size, "bytes");
  const bool is_scalar = memory_type_->kind() == MemoryType::Kind::kScalar;
  if (image.size() % value_size != 0 || (native_type->size() != value_size && !is_scalar)) {
    throw Error(
        ErrorCode::kInvalidArgument,
        std::to_string(image.size()) + " bytes are not whole values of type " + DescribeType(*native_type));
  }
  if (native_type->size() == value_size) return UnpackValues(native_type, image, destination, capacity);
  // An x87 value has unused bytes in memory.
  return CopyBytes(image, destination, image.size()) / value_size * portable_size_;
}

uint64_t Datatype::UnpackValues(const TypePtr& source_type, ByteView packed, void* destination,
                                uint64_t capacity) {
  const uint64_t scalar_count = packed.size() / source_type->size() * source_type->scalar_count();
  const uint64_t scalar_capacity = capacity * memory_type_->scalar_count();
  if (scalar_capacity > 0) {
    const std::lock_guard lock(unpacker_mutex_);
    unpackers_->GetUnpacker(source_type).UnpackMessage(packed, destination, capacity);
  }
  if (scalar_count > scalar_capacity) ThrowTruncation(scalar_count, scalar_capacity, "elements");
  return GetPortableSize(*packed_type(), scalar_count);
}

uint64_t Datatype::UnpackPortable(ByteView portable, PortableForm form, void* destination,
                                  uint64_t capacity) {
  const uint64_t value_size = GetPortableSize(*packed_type(), form);
  if (portable.size() > capacity * value_size)
    ThrowTruncation(portable.size(), capacity * value_size, "packed bytes");
  Bytes packed = DecodePortable(*packed_type(), portable, form);
  TypePtr type = packed_type();
  if (portable.size() % value_size != 0) {
    // The message ends inside a value: describe exactly the scalars that it has.
    type = MakePrefixType(type, *CountScalars(*type, portable.size(), form));
    packed.resize(type->size());
  }
  return UnpackValues(type, packed, destination, capacity);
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

const DatatypePtr& GetTransferableDatatype(MPI_Datatype handle) {
  const DatatypePtr& datatype = GetDatatypeTable().Get(handle);
  if (!datatype->is_transferable()) {
    throw MpiError(MPI_ERR_TYPE, datatype->is_committed()
                                     ? "a datatype with a variable-length field is only for ensembles"
                                     : "the datatype is not committed; call MPI_Type_commit");
  }
  return datatype;
}

}  // namespace metacomm::mpi
