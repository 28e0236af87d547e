// Mutual exclusion between processes that share a file system, on any hosts and without file locks, which
// cluster file systems may lack or keep per host (docs/internals/ownership.md).
#pragma once

#include <sys/types.h>

#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "base/clock.h"

namespace metacomm {

struct LockHolder {
  std::string host;
  pid_t pid = 0;
  bool is_local = false;  // This process can signal it.

  // "process 12 on host login1".
  std::string Describe() const;
};

// A holder on this host counts while its process exists. One on another host counts while it renews the lock.
struct LockTiming {
  Duration renewal_interval = 1s;
  Duration timeout = 20s;
  // NFS gives ESTALE for good after a removal on another host, and for a while during a server's failover.
  Duration stale_timeout = 2min;
};

class ProcessLock {
 public:
  // Returns null if another process, or another ProcessLock, holds the lock. Blocks like ConfirmLockHolder.
  // The parent directory of `path` must exist. Throws kSystem.
  static std::unique_ptr<ProcessLock> TryAcquire(const std::string& path, const LockTiming& timing = {});
  ProcessLock(const ProcessLock&) = delete;
  ProcessLock& operator=(const ProcessLock&) = delete;
  ~ProcessLock();

  // False once the lock was removed with its directory, or taken by another host after its timeout.
  bool IsHeld() const;
  // After the destruction, processes of this host still find the holder, until it has exited.
  void KeepUntilExit() { is_kept_until_exit_ = true; }
  // From now on, writes through GetPosixFileSystem() wait while the lock may be lost, and this process
  // exits with status 3 one renewal interval after it finds the loss. At most one lock of a process may do
  // so.
  void FenceWrites();
  // Returns once the lock that fences writes, if any, is known to be held.
  static void WaitForWritePermission();

 private:
  ProcessLock(std::string path, std::string claim_name, const LockTiming& timing);
  void RenewUntilReleased();
  // `error_number` is that of an access to the claim, or 0.
  bool IsLost(int error_number) const;

  const std::string path_;
  const std::string claim_name_;
  const LockTiming timing_;
  mutable std::atomic<TimePoint> fresh_time_ = GetMonotonicTime();  // Of the latest access without ESTALE.
  bool is_kept_until_exit_ = false;
  std::mutex mutex_;
  std::condition_variable release_signal_;
  bool is_released_ = false;
  bool fences_writes_ = false;
  std::thread renewal_thread_;
};

// Never blocks. It judges a holder on another host by the age of its last renewal (MeasureFileAge).
std::optional<LockHolder> FindLockHolder(const std::string& path, const LockTiming& timing = {});
// Waits until a holder on another host has renewed the lock, has released it, or has timed out.
std::optional<LockHolder> ConfirmLockHolder(const std::string& path, const LockTiming& timing = {});

std::string GetHostName();

}  // namespace metacomm
