#include "status/eta_gate.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

constexpr uint64_t kEtaWorkerCount = 8;

// Each worker's first unit takes `first_seconds`, and the others 0.5 s. The estimate uses their mean so far.
// Returns the number of units per worker at the first ETA, and its ratio to the true time.
std::pair<uint64_t, double> FindFirstEta(uint64_t unit_count, uint64_t resumed_count, double first_seconds) {
  EtaGate gate;
  JobStatus status{
      .unit_count = unit_count, .saved_count = resumed_count, .sites = {{.worker_count = kEtaWorkerCount}}};
  EXPECT_EQ(gate.FilterEstimate(status, std::nullopt), std::nullopt);
  for (uint64_t wave = 1;; ++wave) {
    status.saved_count += kEtaWorkerCount;
    const double open_waves = static_cast<double>(unit_count - status.saved_count) / kEtaWorkerCount;
    const double mean_seconds = 0.5 + (first_seconds - 0.5) / static_cast<double>(wave);
    if (const auto eta = gate.FilterEstimate(status, open_waves * mean_seconds))
      return {wave, *eta / (open_waves * 0.5)};
  }
}

TEST(EtaGateTest, WaitsUntilSlowFirstUnitsHaveLittleEffect) {
  EXPECT_LT(FindFirstEta(1700, 0, 5).second, 1.3);
  EXPECT_LT(FindFirstEta(11'700, 10'000, 5).second, 1.3);
}

TEST(EtaGateTest, ShowsAStableEstimateEarly) {
  EXPECT_EQ(FindFirstEta(1600, 0, 0.5).first, 4);
  EXPECT_EQ(FindFirstEta(1'000'000, 0, 0.5).first, 16);
  EXPECT_EQ(FindFirstEta(24, 0, 0.5).first, 1);
}

}  // namespace
}  // namespace metacomm
