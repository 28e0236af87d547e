// The checkpoints of a Python worker, which are opaque bytes here.
#include "bindings/api_error.h"
#include "bindings/python/python_api.h"
#include "ensemble/checkpoint/checkpoint_session.h"

using namespace metacomm;

int mc_python_save_checkpoint(const uint8_t* contents, size_t size) {
  return GuardApiCall([&] {
    if (CheckpointSession* session = CheckpointSession::Find())
      session->SaveCheckpoint(SharedBytes::Copy({contents, size}));
    return MC_SUCCESS;
  });
}

int mc_python_load_checkpoint(mc_python_accept_function accept) {
  return GuardApiCall([&] {
    if (CheckpointSession* session = CheckpointSession::Find())
      session->LoadCheckpoint([&](const SharedBytes& contents) { accept(contents.data(), contents.size()); });
    return MC_SUCCESS;
  });
}
