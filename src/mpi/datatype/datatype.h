// The objects behind MPI_Datatype handles. They need no MPI_Init, because the ensemble API uses them too.
#pragma once

#include <mutex>
#include <optional>

#include "datatype/packing.h"
#include "mpi/common/attribute_list.h"
#include "mpi/common/error.h"
#include "mpi/common/handle_table.h"
#include "mpi/datatype/byte_origin.h"
#include "mpi/datatype/portable_form.h"

namespace metacomm::mpi {

// Consecutive packed values in their sender's formats. Without a type, `bytes` is the text of a conversion
// error, which a collective operation passes to every consumer instead of the values.
struct Block {
  TypePtr type;
  SharedBytes bytes;
  bool is_borrowed = false;  // `bytes` does not keep its storage alive.
};

// Copies the bytes if they are borrowed.
Block MakeOwned(const Block& block);

// The bytes of an error block are the error's class and then its message.
Block MakeErrorBlock(const MpiError& error);
// Throws the error of an error block.
void ThrowIfRefused(const Block& block);

// The portable size of a message of `packed_size` bytes.
uint64_t GetPortableMessageSize(const Type& type, uint64_t packed_size);

// The form of this job's MPI_PACKED buffers. Within one site, they need no room for other widths.
PortableForm GetPackedForm();

// Thread-safe, except for the methods that change it.
class Datatype {
 public:
  explicit Datatype(MemoryTypePtr memory_type, MPI_Datatype predefined_handle = MPI_DATATYPE_NULL);

  const MemoryTypePtr& memory_type() const { return memory_type_; }
  // MPI_DATATYPE_NULL for a derived type.
  MPI_Datatype predefined_handle() const { return predefined_handle_; }

  // Replaces the layout. A committed type stays committed.
  void SetMemoryType(MemoryTypePtr memory_type);
  void Commit();
  bool is_committed() const { return packer_.has_value(); }

  // Whether MPI calls accept it: it is committed and has no variable-length array.
  bool is_transferable() const { return is_transferable_; }
  // The size of one value in PortableForm::kCompact, which is the unit of an MPI_Status.
  uint64_t portable_size() const { return portable_size_; }

  // The rest needs a transferable type. Values are packed in the declared ABI.
  const TypePtr& packed_type() const { return packer_->type(); }
  // The same, with the origin of any opaque bytes.
  const TypePtr& message_type() const {
    return predefined_handle_ == MPI_PACKED ? GetPackedMessageType() : message_type_;
  }
  bool has_opaque_bytes() const { return message_type_ != packed_type(); }
  uint64_t packed_size() const { return packed_size_; }
  // Whether `count` values are packed as the count * packed_size() bytes at their address.
  bool is_identity() const { return is_identity_; }

  // Returns a copy. Throws kConversion if the declared ABI cannot hold a value.
  Block Pack(const void* source, uint64_t count) const;
  // The same without a copy where possible; `source` must then outlive the block's use.
  Block PackOrBorrow(const void* source, uint64_t count) const;

  // Converts a message into at most `capacity` values, and returns the portable size of what it wrote. Any
  // message matches MPI_PACKED. Within one ABI, MPI_BYTE on either side matches any type. Throws
  // kConversion or kInvalidArgument (the types do not match) and writes nothing, or MPI_ERR_TRUNCATE.
  uint64_t Unpack(const Block& message, void* destination, uint64_t capacity);

  // The same for a part of an MPI_PACKED buffer of this process.
  void UnpackBuffer(ByteView buffer, void* destination, uint64_t count);
  // What Unpack would return for a message of `portable_size` and enough capacity, or nullopt if the message
  // ends inside a scalar. The type need not be committed.
  std::optional<uint64_t> GetReceivedSize(const TypePtr& message_type, uint64_t portable_size) const;

  // The call that made the type, as MPI_Type_get_contents reports it.
  struct Constructor {
    int combiner = MPI_COMBINER_NAMED;
    std::vector<int> integers;
    std::vector<MPI_Aint> addresses;
    std::vector<std::shared_ptr<Datatype>> datatypes;
  };

  std::string name;
  Constructor constructor;
  AttributeList attributes;

 private:
  uint64_t UnpackValues(const TypePtr& source_type, ByteView packed, void* destination, uint64_t capacity);
  uint64_t UnpackPackedMessage(const Block& message, PackedContent content, PortableForm form,
                               void* destination, uint64_t capacity);
  uint64_t UnpackMemoryImage(ByteView image, void* destination, uint64_t capacity);
  uint64_t UnpackPortable(ByteView portable, PortableForm form, void* destination, uint64_t capacity);

  MemoryTypePtr memory_type_;
  MPI_Datatype predefined_handle_;
  uint64_t portable_size_;
  std::optional<Packer> packer_;
  TypePtr message_type_;
  bool is_transferable_ = false;
  bool is_identity_ = false;
  uint64_t packed_size_ = 0;
  std::mutex unpacker_mutex_;
  std::optional<UnpackerCache> unpackers_;
};
using DatatypePtr = std::shared_ptr<Datatype>;

// Has the predefined types.
HandleTable<Datatype>& GetDatatypeTable();

// Throws MPI_ERR_TYPE unless the type is transferable.
const DatatypePtr& GetTransferableDatatype(MPI_Datatype handle);

}  // namespace metacomm::mpi
