#pragma once

#include "base/files/spill_buffer.h"
#include "base/system/task_thread.h"
#include "ensemble/master/contexts/context_checker.h"
#include "ensemble/master/master_node.h"
#include "ensemble/observer/input_file_monitor.h"
#include "result_log/reader/result_reader.h"
#include "store/blob_reference.h"

namespace metacomm {

// Connects a ContextChecker to the master's node, the stored results and the program's inputs. Used on the
// progress thread.
class ContextService : private CheckEnvironment {
 public:
  using DurableRunner = std::function<void(std::function<void()> action)>;
  using GenerationStarter = std::function<void(const GenerationRecord&)>;

  ContextService(const ProcessContext& context, uint32_t environment_id, ResultLog& log, MasterNode& node,
                 MasterEnvironment& environment, EventScheduler& loop, const InputFileMonitor& files,
                 const SiteFileComparator& site_files, DurableRunner run_when_durable,
                 GenerationStarter begin_generation, const ResultFileDecoder& decode_file);

  ContextChecker& checker() { return checker_; }
  const ContextChecker& checker() const { return checker_; }
  // For the stored fields of reference units. It is used on another thread.
  void SetBlobReader(std::shared_ptr<BlobReader> reader) { blob_reader_ = std::move(reader); }
  // Returns false unless the request was this object's.
  bool HandleInputs(const InputRequest& request, const std::vector<InputBlock>& inputs);
  // As in MasterEnvironment.
  std::optional<SharedBytes> SpillBatch(ByteView encoded);

 private:
  CheckEnvironment::SiteView GetSiteView(SiteIndex site) const override;
  bool HaveDifferentFiles(const std::string& trusted_site, const std::string& site,
                          bool shares_files) const override {
    return files_.HaveDifferentFiles(trusted_site, site, shares_files);
  }
  bool AllowsFileChangesBetweenRounds() const override { return files_.allows_changes_between_rounds(); }
  bool HasSeveralVersions(const std::string& site, std::span<const ObservedFile> files) const override {
    return files_.HasSeveralVersions(site, files);
  }
  RangeSet SelectFittingUnits(const std::string& site, RangeSet units) const override;
  void LoadReference(const RangeSet& candidates, const std::set<std::string>& sought_fields) override;
  void LoadInput(uint64_t unit_id) override { MakeInput({unit_id}); }
  void MakeInput(CheckedUnit reference);
  void SendTask(SiteIndex site, const ContextTask& task) override;
  void RevokeAdmissions() override;
  void DiscardExecutions(uint64_t unit_id) override;
  void EndMaster(bool is_restart, const std::string& message) override;

  const ProcessContext& context_;
  ResultLog& log_;
  MasterNode& node_;
  MasterEnvironment& environment_;
  EventScheduler& loop_;
  const InputFileMonitor& files_;
  const DurableRunner run_when_durable_;
  const GenerationStarter begin_generation_;
  const ResultFileDecoder decode_file_;
  ContextChecker checker_;
  CheckedUnit reference_;  // While its input is being made.
  SpillBuffer spill_buffer_{context_.data_directory};
  std::shared_ptr<BlobReader> blob_reader_;
  std::optional<TaskThread> reader_thread_;
  RangeSet task_units_;  // This master has sent a task for each.
};

// Returns the first of the saved `units` that has an informative field, or else the first. With
// `sought_fields`, it returns only one in which such a field is informative, and reads few bytes. The input
// is not set. Units that were continued from a checkpoint are left out. The sample omits the stored fields
// that are gone, or all without `blob_reader`. Throws BlobUnavailable if their site is out of reach.
std::optional<CheckedUnit> ReadReference(ResultReader& reader, const RangeSet& units,
                                         const ResultFileDecoder& decode_file = {},
                                         BlobReader* blob_reader = nullptr,
                                         const std::set<std::string>& sought_fields = {});

}  // namespace metacomm
