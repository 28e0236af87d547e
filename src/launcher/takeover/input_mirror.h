// Gives a replica's holder the files from which a table run's master makes inputs. They have no size limit,
// so unlike those of FileMirror they are fetched piece by piece, from the master's holder, in the background.
#pragma once

#include <functional>
#include <memory>

#include "base/system/event_loop.h"
#include "launcher/config/host.h"
#include "result_log/state/steering.h"

namespace metacomm {

class InputMirror {
 public:
  // Returns the reply to a request, or throws.
  using RequestHandler = std::function<Bytes(const SharedBytes& request)>;
  using PrepareFunction = std::function<void(const Path& directory, const RequestHandler& fetch)>;

  // Builds that have table runs define one static instance. The functions take a holder's directory, and may
  // block.
  struct Registration {
    // `prepare_inputs` throws unless a master could then read its inputs. Its `fetch` reaches the result of
    // `make_server` on the master's holder. `prepare_appended_inputs` does the same for kAppendedTableFile.
    Registration(PrepareFunction prepare_inputs, PrepareFunction prepare_appended_inputs,
                 std::function<RequestHandler(const Path& directory)> make_server);
  };

  // `send_request` returns false if no master is known.
  InputMirror(EventLoop& loop, Path directory, std::function<bool(const SharedBytes&)> send_request);
  ~InputMirror();

  // Returns the error of the latest preparation, or an empty string after a success. Starts another if it is
  // due, or if `digests`, those of the files that define the job, have changed.
  std::string PollPreparation(const FileDigests& digests);
  // Makes the next preparation due.
  void RequestPreparation();
  // For a holder without a master. Fails a request that awaits its reply, and then makes the next preparation
  // due.
  void AbandonRequest();
  // Returns the checksum of the latest kAppendedTableFile whose preparation has succeeded or failed, or 0.
  uint64_t GetAppendedTableDigest() const;
  // Calls `send_reply` later, on the loop.
  void HandleRequest(const SharedBytes& message, std::function<void(const SharedBytes&)> send_reply);
  void HandleReply(const SharedBytes& message);

 private:
  // The threads may hang on a file server, so they are detached, and share this.
  class State;
  const std::shared_ptr<State> state_;
};

}  // namespace metacomm
