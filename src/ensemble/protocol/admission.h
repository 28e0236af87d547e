// The messages by which the master admits a worker's program. Any gateway of the worker's site passes them
// on.
#pragma once

#include "base/serialization.h"
#include "ensemble/context/launch_environment.h"
#include "ensemble/identity/fingerprint.h"
#include "ensemble/observer/observed_files.h"

namespace metacomm {

// The SessionId::index of their SiteEnvelope. No dispatcher's session has it.
constexpr uint64_t kAdmissionSessionIndex = 0;

struct AdmissionRequest {
  uint64_t ensemble_hash = 0;  // A verdict holds for one description.
  Fingerprint fingerprint;
  uint32_t pinned_revision = 0;  // In which this code was admitted before, or 0.
  std::string host;
  bool is_admitted = false;  // Tells a gateway the verdict that another one has passed on.
  Fingerprint environment;   // From DescribeWorkerEnvironment.
  std::string working_directory;
  bool is_added = false;        // The worker is not one of the configured ones.
  uint64_t min_generation = 0;  // Of the verdict, if is_admitted.
  std::optional<LaunchEnvironment> launch_environment;
  uint64_t checkpoint_environment_id = 0;  // From ReadCheckpointEnvironment.
  // After kFilesRequested: the current versions of those files that differ. They are no part of the id.
  std::optional<std::vector<ObservedFile>> changed_files;
  METACOMM_FIELDS(ensemble_hash, fingerprint, pinned_revision, host, is_admitted, environment,
                  working_directory, is_added, min_generation, launch_environment, checkpoint_environment_id,
                  changed_files)

  // Equal for requests that get the same verdict at one site.
  uint64_t ComputeId() const;
};

struct AdmissionVerdict {
  enum class Kind : uint8_t {
    kAdmitted,
    kRejected,
    kExcluded,  // Its context has failed the check.
    kOutdated,  // The worker has the code of an earlier revision, and must start again from the current
                // files.
    kOtherEnvironment,  // It must start again after SelectEnvironment(environment_id).
    kFilesRequested,    // It must compare `files`, and ask again. A gateway passes this to one worker.
  };
  uint64_t request_id = 0;
  Kind kind = Kind::kAdmitted;
  uint32_t revision = 0;
  std::string message;
  // The highest ContextRecord::min_generation of the site. Earlier checkpoints may be from a failed context.
  uint64_t min_generation = 0;
  uint64_t environment_id = 0;
  std::vector<ObservedFile> files;
  METACOMM_FIELDS(request_id, kind, revision, message, min_generation, environment_id, files)
};

}  // namespace metacomm
