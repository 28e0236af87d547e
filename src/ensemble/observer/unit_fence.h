// Makes the saved execution of a unit the last writer of its files (docs/internals/fences.md). No I/O.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/clock.h"
#include "ensemble/observer/fence_status.h"

namespace metacomm {

constexpr uint32_t kFirstFenceEpoch = GetFirstFenceEpoch(0);
// An execution that may have files open calls UnitFence::IsOutranked this often.
constexpr Duration kFencePollInterval = 1s;
// The longest wait for an outranked execution to end. Its host may be dead.
constexpr Duration kFenceTimeout = 20s;

// An execution's claim on the files of its unit in one file system. A unit's tokens there have consecutive
// indices, and the last one outranks the others. The first may be missing once it is released.
struct FenceToken {
  enum class State : uint8_t {
    kRunning,
    kFinished,  // Its result may be saved.
    kReleased,  // It has ended without a result that has side effects.
  };
  uint64_t generation = 0;  // The latest that has discarded the unit.
  uint32_t epoch = kFirstFenceEpoch;
  uint16_t site = 0;
  State state = State::kRunning;
  // Once it has ended: the earlier tokens had then been outranked for at least this long.
  Duration wait_duration{};
  uint64_t execution_id = 0;  // As in FenceExecution.
};

struct FenceKey {
  std::string directory;  // From FindFenceDirectory.
  uint64_t unit_id = 0;
  uint32_t index = 0;
  auto operator<=>(const FenceKey&) const = default;
};

// Each method is atomic for all hosts that share the directory.
class FenceStore {
 public:
  enum class Creation : uint8_t { kCreated, kExists, kFailed };

  virtual ~FenceStore() = default;
  virtual std::optional<FenceToken> ReadToken(const FenceKey& key) = 0;
  virtual Creation CreateToken(const FenceKey& key, const FenceToken& token) = 0;
  virtual void ReplaceToken(const FenceKey& key, const FenceToken& token) = 0;
  virtual void RemoveToken(const FenceKey& key) = 0;
};

enum class FileAccess : uint8_t {
  kExtend,     // It appends, creates a new entry, or opens a file that it may only read.
  kOverwrite,  // It destroys contents or an entry.
};

// Whether an execution at another site than `site` has had a token from that of `key` on.
bool HasTokenOfOtherSite(FenceStore& store, FenceKey key, uint16_t site);

// The fence of one execution, on one of its nodes. Each node takes its own tokens, and those of one execution
// neither block nor outrank each other.
class UnitFence {
 public:
  // `store` must outlive the fence.
  UnitFence(FenceStore& store, uint64_t unit_id, uint64_t generation, uint16_t site,
            uint64_t execution_id = 0)
      : store_(store),
        unit_id_(unit_id),
        token_{.generation = generation, .site = site, .execution_id = execution_id} {}

  // Call it before each mutation in the file system of `directory`. If it returns false, the mutation must
  // wait, and the caller repeats the call.
  bool AdmitAccess(const std::string& directory, FileAccess access, TimePoint now);
  // The token that the execution may not replace without a higher epoch, as of the latest AdmitAccess.
  const std::optional<FenceToken>& blocker() const { return blocker_; }
  // The master accepts no result with a lower epoch any longer.
  void GrantEpoch(uint32_t epoch);
  uint32_t epoch() const { return token_.epoch; }
  // Reads the tokens. If it returns true, the execution's processes must be killed at once.
  bool IsOutranked();

  // Call one of these once the execution writes no more. Finish returns the epoch of the result, or nullopt
  // if that must be dropped.
  std::optional<uint32_t> Finish(bool has_side_effects);
  // With `keeps_tokens`, a token remains even if no other execution has had one.
  void Release(bool keeps_tokens = false);
  // Returns the index of the execution's token in each directory where it has one.
  std::map<std::string, uint32_t> ListTokenIndices() const;

 private:
  struct Directory {
    std::optional<uint32_t> own_index;
    std::optional<TimePoint> wait_deadline;  // For the earlier tokens.
    Duration wait_duration{};                // See FenceToken.
    bool has_access = false;
    bool is_unusable = false;  // It cannot store a token.
  };
  struct LastToken {
    uint32_t next_index = 0;
    std::optional<FenceToken> token;
  };

  LastToken ReadLastToken(const std::string& path);
  bool IsOfThisExecution(const FenceToken& token) const {
    return token.execution_id != 0 && token.execution_id == token_.execution_id;
  }
  bool MayReplace(const FenceToken& token) const;
  bool IsOutrankedIn(const std::string& path, const Directory& directory);
  // Returns false if there is a blocker. For kExtend, it takes a token only to replace another.
  bool TakeToken(const std::string& path, Directory& directory, FileAccess access);
  bool HaveEarlierExecutionsEnded(const std::string& path, Directory& directory, TimePoint now);
  void StoreEnding(const std::string& path, const Directory& directory);

  FenceStore& store_;
  const uint64_t unit_id_;
  FenceToken token_;
  uint64_t overridden_generation_ = 0;  // Of the blocker at the latest grant.
  std::map<std::string, Directory> directories_;
  std::optional<FenceToken> blocker_;
  bool is_outranked_ = false;
};

}  // namespace metacomm
