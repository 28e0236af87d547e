#include "mpi/datatype/reduction.h"

#include <algorithm>
#include <cfenv>
#include <cmath>
#include <complex>
#include <cstring>
#include <limits>

#include "mpi/datatype/block_storage.h"
#include "mpi/datatype/handle_retention.h"

namespace metacomm::mpi {
namespace {

// Fortran's REAL(16).
#if defined(__x86_64__) || defined(__i386__)
using Real16 = __float128;
#else
using Real16 = long double;
#endif

template <typename Value, typename Function>
Kernel MakeKernel(Function /*function*/) {
  // The operands may be unaligned, and `result` may be either.
  return [](const uint8_t* left, const uint8_t* right, uint8_t* result, size_t count) {
    for (size_t offset = 0; offset < count * sizeof(Value); offset += sizeof(Value)) {
      Value left_value, right_value;
      std::memcpy(&left_value, left + offset, sizeof(Value));
      std::memcpy(&right_value, right + offset, sizeof(Value));
      const auto value = static_cast<Value>(Function()(left_value, right_value));
      std::memcpy(result + offset, &value, sizeof(Value));
    }
  };
}

// The sign and payload of a computed NaN depend on the architecture.
template <typename Value>
Value NormalizeNan(Value value) {
  if constexpr (std::is_same_v<Value, float> || std::is_same_v<Value, double>) {
    if (std::isnan(value)) return std::numeric_limits<Value>::quiet_NaN();
  }
  return value;
}

template <typename Real>
std::complex<Real> NormalizeNan(std::complex<Real> value) {
  return {NormalizeNan(value.real()), NormalizeNan(value.imag())};
}

template <typename Value>
Kernel FindArithmeticKernel(MPI_Op op) {
  // Integers wrap around, which needs unsigned arithmetic.
  using Wide = std::conditional_t<std::is_integral_v<Value>, uint64_t, Value>;
  if (op == MPI_SUM)
    return MakeKernel<Value>([](Wide left, Wide right) { return NormalizeNan(left + right); });
  if (op == MPI_PROD)
    return MakeKernel<Value>([](Wide left, Wide right) { return NormalizeNan(left * right); });
  return nullptr;
}

template <typename Value>
Kernel FindRealKernel(MPI_Op op) {
  if (op == MPI_MAX) return MakeKernel<Value>([](Value left, Value right) { return std::max(left, right); });
  if (op == MPI_MIN) return MakeKernel<Value>([](Value left, Value right) { return std::min(left, right); });
  return FindArithmeticKernel<Value>(op);
}

template <typename Value>
Kernel FindLogicalKernel(MPI_Op op) {
  if (op == MPI_LAND) return MakeKernel<Value>(std::logical_and<>());
  if (op == MPI_LOR) return MakeKernel<Value>(std::logical_or<>());
  return op == MPI_LXOR ? MakeKernel<Value>(std::not_equal_to<bool>()) : nullptr;
}

template <typename Value>
Kernel FindBitwiseKernel(MPI_Op op) {
  if (op == MPI_BAND) return MakeKernel<Value>(std::bit_and<>());
  if (op == MPI_BOR) return MakeKernel<Value>(std::bit_or<>());
  return op == MPI_BXOR ? MakeKernel<Value>(std::bit_xor<>()) : nullptr;
}

template <typename Signed>
Kernel FindIntegerKernel(MPI_Op op, bool is_signed) {
  using Unsigned = std::make_unsigned_t<Signed>;
  if (const Kernel kernel = FindLogicalKernel<Unsigned>(op)) return kernel;
  if (const Kernel kernel = FindBitwiseKernel<Unsigned>(op)) return kernel;
  return is_signed ? FindRealKernel<Signed>(op) : FindRealKernel<Unsigned>(op);
}

template <typename Value, typename Index, typename Compare>
Kernel MakeLocationKernel() {
  struct Pair {
    Value value;
    Index index;
  };
  return MakeKernel<Pair>([](const Pair& left, const Pair& right) {
    const bool is_tie = left.value == right.value;
    return (is_tie ? left.index < right.index : Compare()(left.value, right.value)) ? left : right;
  });
}

template <typename Value, typename Index = int>
Kernel FindLocationKernel(MPI_Op op) {
  if (op == MPI_MAXLOC) return MakeLocationKernel<Value, Index, std::greater<>>();
  return op == MPI_MINLOC ? MakeLocationKernel<Value, Index, std::less<>>() : nullptr;
}

Kernel FindScalarKernel(MPI_Op op, const Type& scalar) {
  switch (scalar.c_type()) {
    case CType::kByte:
      return FindBitwiseKernel<uint8_t>(op);
    case CType::kBool:
      return FindLogicalKernel<uint8_t>(op);
    case CType::kLogical:
      return FindLogicalKernel<uint32_t>(op);
    case CType::kFloat:
      return FindRealKernel<float>(op);
    case CType::kDouble:
      return FindRealKernel<double>(op);
    case CType::kLongDouble:
      return FindRealKernel<long double>(op);
    case CType::kReal16:
      return FindRealKernel<Real16>(op);
    case CType::kFloatComplex:
      return FindArithmeticKernel<std::complex<float>>(op);
    case CType::kDoubleComplex:
      return FindArithmeticKernel<std::complex<double>>(op);
    case CType::kLongDoubleComplex:
      return FindArithmeticKernel<std::complex<long double>>(op);
    case CType::kComplex32:
      return FindArithmeticKernel<std::complex<Real16>>(op);
    default:
      break;
  }
  // Plain char counts as signed on every ABI.
  const bool is_signed = scalar.format().encoding != Encoding::kUnsigned;
  switch (scalar.size()) {
    case 1:
      return FindIntegerKernel<int8_t>(op, is_signed);
    case 2:
      return FindIntegerKernel<int16_t>(op, is_signed);
    case 4:
      return FindIntegerKernel<int32_t>(op, is_signed);
    default:
      return FindIntegerKernel<int64_t>(op, is_signed);
  }
}

// Returns null if `op` is not defined for the type.
Kernel FindKernel(MPI_Op op, const Datatype& datatype) {
  switch (datatype.predefined_handle()) {
    case MPI_DATATYPE_NULL:
    case MPI_PACKED:
    case MPI_LB:
    case MPI_UB:
      return nullptr;
    case MPI_FLOAT_INT:
      return FindLocationKernel<float>(op);
    case MPI_DOUBLE_INT:
      return FindLocationKernel<double>(op);
    case MPI_LONG_INT:
      return FindLocationKernel<long>(op);
    case MPI_2INT:
    case MPI_2INTEGER:
      return FindLocationKernel<int>(op);
    case MPI_SHORT_INT:
      return FindLocationKernel<short>(op);
    case MPI_LONG_DOUBLE_INT:
      return FindLocationKernel<long double>(op);
    case MPI_2REAL:
      return FindLocationKernel<float, float>(op);
    case MPI_2DOUBLE_PRECISION:
      return FindLocationKernel<double, double>(op);
    default:
      return FindScalarKernel(op, *datatype.memory_type()->packed_type());
  }
}

MPI_Datatype WidenDatatype(MPI_Datatype datatype) {
  if (GetTransferableDatatype(datatype)->packed_size() == sizeof(int64_t)) return datatype;
  if (datatype == MPI_LONG || datatype == MPI_AINT) return MPI_INT64_T;
  return datatype == MPI_UNSIGNED_LONG ? MPI_UINT64_T : datatype;
}

// Long doubles differ between ABIs, and so does the rounding of complex multiplication.
bool HasPortableArithmetic(MPI_Op op, const Type& scalar) {
  return scalar.format().encoding <= Encoding::kBinary64 && (scalar.component_count() == 1 || op == MPI_SUM);
}

}  // namespace

HandleTable<Operation>& GetOperationTable() {
  static auto& table = *[] {
    auto* result = new HandleTable<Operation>(HandleKind::kOperation, MPI_ERR_OP, "operation");
    for (MPI_Op op = MPI_MAX; op <= MPI_MINLOC; ++op)
      result->Insert(std::make_shared<Operation>(Operation{op}));
    return result;
  }();
  return table;
}

Reducer::Reducer(MPI_Op op, MPI_Datatype datatype, int count)
    : operation_(*GetOperationTable().Get(op)),
      handle_(operation_.user_function != nullptr ? datatype : WidenDatatype(datatype)),
      datatype_(GetTransferableDatatype(handle_)),
      count_(count) {
  CheckNonNegative(MPI_ERR_COUNT, "count", count);
  if (operation_.user_function != nullptr) {
    handle_reference_ = RetainDatatypeHandle(handle_);
    return;
  }
  kernel_ = FindKernel(op, *datatype_);
  if (kernel_ == nullptr) {
    throw MpiError(MPI_ERR_OP, "the predefined operation is not defined for " +
                                   (datatype_->name.empty() ? "a derived datatype" : datatype_->name));
  }
  const Type& type = *datatype_->memory_type()->packed_type();
  const Type& scalar = type.kind() == Type::Kind::kScalar ? type : *type.fields()[0].type;
  is_portable_ = HasPortableArithmetic(op, scalar);
  has_reals_ = scalar.format().is_float();
}

void Reducer::CombineInMemory(const uint8_t* left, const uint8_t* right, uint8_t* result) const {
  if (!has_reals_) return kernel_(left, right, result, count_);
  // The program may round otherwise, or flush subnormal numbers to zero, and not on every rank alike.
  std::fenv_t environment;
  std::feholdexcept(&environment);
  std::feupdateenv(FE_DFL_ENV);  // fesetenv has an instruction that qemu-ppc 7.2 rejects.
  kernel_(left, right, result, count_);
  std::feclearexcept(FE_ALL_EXCEPT);
  std::feupdateenv(&environment);
}

Reducer::Operand Reducer::LoadOperand(const Block& block) const {
  constexpr auto kUnit = static_cast<int64_t>(sizeof(std::max_align_t));
  const MemoryType& layout = *datatype_->memory_type();
  const int64_t last_offset = (count_ - 1) * layout.extent();
  // A user function may copy whole structs, including the members that the datatype omits.
  const auto [lowest, highest] =
      std::minmax({layout.true_lower_bound(), layout.true_lower_bound() + layout.true_extent(),
                   layout.lower_bound(), layout.lower_bound() + layout.extent()});
  // In units, with a margin on both sides for rounding and for padding.
  const int64_t begin = (std::min<int64_t>(last_offset, 0) + lowest) / kUnit - 2;
  const int64_t end = (std::max<int64_t>(last_offset, 0) + highest) / kUnit + 2;
  Operand operand{std::make_shared_for_overwrite<std::max_align_t[]>(static_cast<size_t>(end - begin))};
  operand.address = reinterpret_cast<uint8_t*>(reinterpret_cast<uintptr_t>(operand.storage.get()) -
                                               static_cast<uintptr_t>(begin * kUnit));
  if (datatype_->Unpack(block, operand.address, count_) != count_ * datatype_->portable_size()) {
    throw MpiError(MPI_ERR_COUNT, "another rank has a count below " + std::to_string(count_));
  }
  return operand;
}

Block Reducer::Combine(const Block& left, const Block& right) const {
  if (!left.type || count_ == 0) return left;
  if (!right.type) return right;
  const uint64_t size = count_ * datatype_->packed_size();
  const auto is_in_memory_form = [&](const Block& block) {
    return block.type->id() == datatype_->message_type()->id() && block.bytes.size() == size;
  };
  if (kernel_ != nullptr && datatype_->is_identity() && is_in_memory_form(left) && is_in_memory_form(right)) {
    auto storage = AllocateBlockStorage(size);
    CombineInMemory(left.bytes.data(), right.bytes.data(), storage.get());
    const ByteView bytes(storage.get(), size);
    return {left.type, {std::move(storage), bytes}};
  }
  try {
    const Operand input = LoadOperand(left);
    const Operand result = LoadOperand(right);
    if (kernel_ != nullptr) {
      CombineInMemory(input.address, result.address, result.address);
    } else {
      int count = count_;
      MPI_Datatype handle = handle_;
      operation_.user_function(input.address, result.address, &count, &handle);
    }
    Block block = datatype_->PackOrBorrow(result.address, count_);
    if (block.is_borrowed) block = {block.type, {result.storage, block.bytes}};
    return block;
  } catch (const std::runtime_error&) {
    return MakeErrorBlock(TranslateException());
  }
}

}  // namespace metacomm::mpi
