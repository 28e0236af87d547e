// The objects behind MPI_Datatype handles. They need no MPI_Init, because the ensemble API uses them too.
#pragma once

#include <mutex>
#include <optional>

#include "datatype/packing.h"
#include "mpi/handle_table.h"

namespace metacomm::mpi {

// The ABI that this process's site declares, or the native ABI if there is none or no job.
const Abi& GetDeclaredAbi();

// Thread-safe, except for the methods that change it.
class Datatype {
 public:
  explicit Datatype(MemoryTypePtr memory_type, MPI_Datatype predefined_handle = MPI_DATATYPE_NULL);

  const MemoryTypePtr& memory_type() const { return memory_type_; }
  // MPI_DATATYPE_NULL for a derived type.
  MPI_Datatype predefined_handle() const { return predefined_handle_; }

  // Replaces the layout, and commits it if the type was committed.
  void SetMemoryType(MemoryTypePtr memory_type);
  void Commit();
  bool is_committed() const { return packer_.has_value(); }

  // These need a committed type, and use the declared ABI.
  const Packer& packer() const { return *packer_; }
  // Whether `count` values are the count * packed_size() bytes at their address, packed as they are.
  bool is_identity() const { return is_identity_; }
  uint64_t packed_size() const { return packed_size_; }
  uint64_t packed_type_id() const { return packed_type_id_; }

  // Converts a message of `source_type` values into at most `capacity` values at `destination`. Returns
  // the size of the scalars written, in this process's memory. Throws kConversion or kInvalidArgument and
  // writes nothing, or throws MPI_ERR_TRUNCATE.
  //
  // MPI_BYTE matches any type if both processes have the same ABI (`is_same_abi`). So do other mismatched
  // types, which MPI libraries traditionally do not detect.
  uint64_t UnpackMessage(const TypePtr& source_type, bool is_same_abi, ByteView packed, void* destination,
                         uint64_t capacity);

  std::string name;

 private:
  MemoryTypePtr memory_type_;
  MPI_Datatype predefined_handle_;
  std::optional<Packer> packer_;
  bool is_identity_ = false;
  uint64_t packed_size_ = 0;
  uint64_t packed_type_id_ = 0;
  std::mutex unpacker_mutex_;
  std::optional<UnpackerCache> unpackers_;
};
using DatatypePtr = std::shared_ptr<Datatype>;

// Has the predefined types.
HandleTable<Datatype>& GetDatatypeTable();

}  // namespace metacomm::mpi
