// reservoir_ensemble.c, with the typed C++ wrapper.
#include <metacomm.hpp>

#include "reservoir.h"

struct Result : hydrograph {
  MC_FIELDS(peak, outflow)
};

int main() {
  highest_peak highest = {0, 0};
  const int status = mc::RunEnsemble(
      kMemberCount, [](uint64_t unit_id) { return get_recession_rate(static_cast<long>(unit_id)); },
      [](double recession_rate) {
        Result result;
        route_storm(recession_rate, &result);
        return result;
      },
      [&](uint64_t unit_id, const Result& result) {
        record_peak(&highest, static_cast<long>(unit_id), result.peak);
      });
  if (status == MC_SUCCESS) print_peak(&highest);
  return status;
}
