// Stores the tokens of fences as symbolic links (docs/internals/fences.md).
#pragma once

#include "ensemble/observer/unit_fence.h"

namespace metacomm {

// A link is created with its contents in one atomic operation, also on NFS, and takes no block. No method
// throws.
class FenceLinks : public FenceStore {
 public:
  // MakeFenceLaunch of the launch that has assigned the running unit, or 0 if that is unknown.
  void SetLaunchEpoch(uint64_t launch_epoch) { launch_epoch_ = launch_epoch; }
  // Every unit has an outcome. Replaces all tokens in `directory` by one link, which blocks the executions of
  // this launch and of earlier ones as a finished token does.
  void EndLaunch(const std::string& directory) const;

  std::optional<FenceToken> ReadToken(const FenceKey& key) override;
  Creation CreateToken(const FenceKey& key, const FenceToken& token) override;
  void ReplaceToken(const FenceKey& key, const FenceToken& token) override;
  void RemoveToken(const FenceKey& key) override;

 private:
  // Returns the launch that has ended in `directory`, unless it is earlier than this one.
  std::optional<uint64_t> FindEndedLaunch(const std::string& directory) const;
  Creation ReportFailure(const std::string& path, int error_number);

  uint64_t launch_epoch_ = 0;
  bool has_logged_failure_ = false;
};

}  // namespace metacomm
