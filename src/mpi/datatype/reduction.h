#pragma once

#include <functional>

#include "mpi/datatype/datatype.h"

namespace metacomm::mpi {

// The object behind an MPI_Op.
struct Operation {
  MPI_Op predefined_handle = MPI_OP_NULL;
  MPI_User_function* user_function = nullptr;
  bool is_commutative = true;
};

// Has the predefined operations.
HandleTable<Operation>& GetOperationTable();

using Kernel = void (*)(const uint8_t* left, const uint8_t* right, uint8_t* result, size_t count);

// Applies an operation to blocks of `count` values, which may come from any ABI.
//
// Predefined operations compute long, unsigned long and MPI_Aint in 64 bits on every ABI, so a partial
// result is never narrowed at a 32-bit site; the final consumer gets the exact value or a refusal.
class Reducer {
 public:
  // Throws MPI_ERR_OP if `op` is not defined for `datatype`.
  Reducer(MPI_Op op, MPI_Datatype datatype, int count);

  Reducer WithCount(int count) const {
    Reducer result = *this;
    result.count_ = count;
    return result;
  }

  bool is_commutative() const { return operation_.is_commutative; }
  // Whether every architecture computes the same bits from the same operands.
  bool is_portable() const { return is_portable_; }

  // Returns `left` op `right`, or an error block if an operand is one or cannot be converted.
  Block Combine(const Block& left, const Block& right) const;

  // The rest is for a predefined operation, on values of datatype() in memory.
  const DatatypePtr& datatype() const { return datatype_; }
  uint64_t GetOperandSize() const {
    return count_ * static_cast<uint64_t>(datatype_->memory_type()->extent());
  }
  void CombineInMemory(const uint8_t* left, const uint8_t* right, uint8_t* result) const;

 private:
  struct Operand {
    std::shared_ptr<std::max_align_t[]> storage;
    uint8_t* address;
  };

  Operand LoadOperand(const Block& block) const;

  Operation operation_;
  MPI_Datatype handle_;  // Of the type in which this process computes.
  DatatypePtr datatype_;
  std::shared_ptr<void> handle_reference_;  // For a user operation.
  int count_;
  Kernel kernel_ = nullptr;
  bool is_portable_ = false;
  bool has_reals_ = false;
};

}  // namespace metacomm::mpi
