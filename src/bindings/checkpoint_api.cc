// The checkpoint functions of metacomm.h. A checkpoint is a type description and a packed value.
#include "bindings/api_error.h"
#include "bindings/record_api.h"
#include "datatype/packing.h"
#include "ensemble/checkpoint/checkpoint_session.h"
#include "mpi/datatype/datatype.h"

using namespace metacomm;

int mc_is_checkpoint_due() {
  CheckpointSession* session = CheckpointSession::Find();
  return session != nullptr && session->IsCheckpointDue() && session->RequestUploadSlot() ? 1 : 0;
}

int mc_save_checkpoint(const void* value, MPI_Datatype type) {
  return GuardApiCall([&] {
    CheckNotNull(value, "value");
    const MemoryTypePtr memory_type = MakeFieldType(type, 1, "type");
    if (mc_is_checkpoint_due() == 0) return MC_SUCCESS;
    const Packer packer(memory_type, mpi::GetDeclaredAbi());
    ByteWriter writer;
    writer.WriteBlob(SerializeType(*packer.type()));
    Bytes contents = writer.TakeBytes();
    packer.Pack(value, 1, contents);
    CheckpointSession::Find()->SaveCheckpoint(std::move(contents));
    return MC_SUCCESS;
  });
}

int mc_load_checkpoint(void* value, MPI_Datatype type) {
  return GuardApiCall([&] {
    CheckNotNull(value, "value");
    const MemoryTypePtr memory_type = MakeFieldType(type, 1, "type");
    const auto unpack = [&](const SharedBytes& contents) {
      ByteReader reader(contents);
      const Unpacker unpacker(ParseType(reader.ReadBlob()), memory_type, mpi::GetDeclaredAbi());
      UseCallbackArena([&](Arena& arena) { unpacker.Unpack(reader.remaining(), value, 1, arena); });
    };
    CheckpointSession* session = CheckpointSession::Find();
    if (session != nullptr && session->LoadCheckpoint(unpack)) return MC_SUCCESS;
    return SetLastError(MC_ERR_NOT_FOUND, "the unit has no checkpoint");
  });
}
