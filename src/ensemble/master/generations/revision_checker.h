#pragma once

#include <functional>

#include "ensemble/protocol/admission.h"
#include "result_log/replication/result_log.h"

namespace metacomm {

// Compares the fingerprints of the master and the workers with those in the log, records new ones, and begins
// revisions (docs/internals/ensemble-protocol.md). No I/O.
class RevisionChecker {
 public:
  using GenerationFunction = std::function<void(const GenerationRecord&)>;

  // `acceptance_id` identifies a start with --accept-changes, and is 0 otherwise. It lets each component
  // differ when it first appears in that start, and not later.
  RevisionChecker(const JobDescription& job, ResultLog& log, uint64_t acceptance_id,
                  GenerationFunction begin_generation);

  // Whether this is the first master of a start with --accept-changes.
  bool accepts_master_changes() const { return accepts_master_changes_; }
  std::vector<std::string> ListMasterDifferences(const Fingerprint& fingerprint) const;
  void RecordMaster(const Fingerprint& fingerprint);
  // Has no effect if this master has already begun one.
  void BeginRevision();
  // For a study, whose new revision still compares the files of the stages that it keeps.
  void BeginFurtherRevision();
  bool has_begun_revision() const { return has_begun_revision_; }
  // Whether a launch with --recompute and this environment has begun the current revision.
  bool IsRecomputedRevision(uint32_t environment_id) const;
  // Records that. A later master of the launch keeps the environment of the first.
  void RecordRecomputation(uint32_t environment_id);
  // The site has no results, so its next worker may have any code.
  void ForgetSite(const std::string& site);

  // Whether a worker of the site has been admitted since the command that accepts changes.
  bool HasAcceptedSite(const std::string& site) const { return used_components_.contains(site); }

  // `prepare_admission` precedes the record of the worker's code. The verdict may be sent once the log has
  // committed what it holds.
  AdmissionVerdict CheckWorker(SiteIndex site, const AdmissionRequest& request,
                               const std::vector<std::string>& changed_files = {},
                               const std::function<void()>& prepare_admission = {});
  // Why the latest worker of each site was turned away, by site index.
  const std::map<SiteIndex, std::string>& rejections() const { return rejections_; }

 private:
  uint32_t GetRevision() const { return log_.state().generations.GetRevision(); }
  // Returns null if `site` has no record in the current revision.
  const FingerprintRecord* FindRecord(const std::string& site) const;
  std::string GetMasterRecordName() const;
  void AddComponents(const std::string& site, Fingerprint components);
  std::vector<std::string> CompareWithMaster(SiteIndex site, const Fingerprint& fingerprint) const;

  const JobDescription& job_;
  ResultLog& log_;
  const uint64_t acceptance_id_;
  GenerationFunction begin_generation_;
  // By site: the components that are in use in this start, which acceptance_id_ no longer lets differ.
  std::map<std::string, Fingerprint> used_components_;
  bool accepts_master_changes_ = false;
  bool has_begun_revision_ = false;
  std::map<SiteIndex, std::string> rejections_;
};

}  // namespace metacomm
