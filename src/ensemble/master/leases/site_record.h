#pragma once

#include <deque>

#include "ensemble/protocol/messages.h"
#include "ensemble/protocol/transfer_model.h"
#include "ensemble/protocol/unit_table.h"

namespace metacomm {

enum class SiteContact : uint8_t { kWaiting, kConnected, kUnreachable };

// Where a site's copy of a unit is. kStarted includes a result on its way to the master.
enum class LeaseState : uint8_t { kInTransit, kQueued, kStarted, kCount };

struct DispatcherCounters {
  uint64_t death_count = 0, reissue_count = 0;
  DispatcherTotals totals;
};

// What the master knows about one site.
struct SiteRecord {
  struct Execution {
    RangeSet units;
    std::string host;
    TimePoint start_time;
    Duration checkpoint_progress{};  // At start_time.
  };
  // A message that the site has not confirmed.
  struct Transfer {
    RangeSet units;
    uint64_t end_offset = 0;  // The value of sent_size after it.
    TimePoint send_time;
  };

  explicit SiteRecord(const SchedulerTimings& timings) : input_path(timings) {}

  bool IsActive() const { return session && contact == SiteContact::kConnected; }

  uint64_t GetUnconfirmedSize() const { return sent_size - load.received_size; }

  // The next directive names those that no recent one has.
  void RecallUnits(const RangeSet& units) {
    directive.recalled_units.Insert(units.Subtract(recalled_units));
    recalled_units.Insert(units);
  }

  bool is_remote = true;  // False for the master's site.
  SiteContact contact = SiteContact::kWaiting;
  bool is_retired = false;  // It was removed from the configuration, so it holds no lease.
  bool is_draining = false, is_abandoned = false;  // As in SteeringState.
  bool has_full_store = false;                     // It also sets is_draining.
  bool is_given_up = false;  // Its leases end as if it were abandoned, until it reports again.
  TimePoint contact_time;
  TimePoint catch_up_time;  // After a silence, reports until then may have been sent before it.
  std::optional<SessionId> session;
  uint16_t gateway_index = 0;
  uint64_t term = 0;

  // As reported.
  SiteLoad load;
  std::map<uint64_t, Execution> executions;
  std::vector<LinkReport> links;
  std::vector<QuarantinedWorkers> quarantined_workers;
  // The latest counters of each dispatcher that the site has had, by its incarnation and term.
  // Deaths are under DeathCounter::id and term 0.
  std::map<std::pair<Incarnation, uint64_t>, DispatcherCounters> counters;
  uint32_t max_worker_count = 0;
  TimePoint worker_time;  // When it last had a worker.
  uint64_t saved_count = 0;
  std::optional<TimePoint>
      empty_backlog_time;  // When it last had no queue of results, after its first saved one.

  UnitTable<LeaseState> leases;
  RangeSet refused_units;     // Their inputs or results do not fit this site's ABI.
  RangeSet avoided_units;     // It has returned them, so they go to another site if there is one.
  RangeSet outlasting_units;  // They take longer than outlasted_limit.
  Duration outlasted_limit{};
  RangeSet unfit_units;              // Their class does not allow this site, or it has no host for them.
  HostCounts known_hosts;            // The most of each size that it has had.
  ResourceAmounts requestable_size;  // The most that its batch system may give a host.
  TimePoint host_growth_time;
  RangeSet withdrawn_units;  // It had a lease on them then.
  RangeSet canaries;         // Sent or skipped in this session.

  uint32_t input_request_count = 0;  // Requests whose inputs are being made.
  uint64_t sent_size = 0;            // In this session.
  std::deque<Transfer> transfers;
  TransferModel input_path;

  SiteDirective directive;  // The latest one, with the units to announce in the next.
  TimePoint directive_time;
  RangeSet repredicted_units;   // Since that directive.
  RangeSet reclassified_units;  // Likewise.
  RangeSet recalled_units;      // Since the latest heartbeat.
  TimePoint recall_time;
};

}  // namespace metacomm
