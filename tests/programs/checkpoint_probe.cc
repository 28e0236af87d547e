// As checkpoint_probe.c without a fault, with the C++ interface.
#include <unistd.h>

#include <fstream>
#include <metacomm.hpp>

struct State {
  int64_t step = -1;
  std::vector<double> depths;
  MC_FIELDS(step, depths)
};

int64_t ComputeResult(int32_t /*input*/) {
  State state = mc::LoadCheckpoint<State>().value_or(State());
  const int64_t loaded_step = state.step;
  if (state.depths != std::vector<double>(state.step + 1, 0.5)) throw std::runtime_error("wrong depths");
  std::ofstream("trace", std::ios::app) << loaded_step << '\n';
  while (access("hold", F_OK) == 0) {
    usleep(10000);
    ++state.step;
    state.depths.push_back(0.5);
    mc::SaveCheckpoint(state);
  }
  return loaded_step;
}

int main() {
  return mc::RunEnsemble(1, [](uint64_t) { return int32_t{0}; }, ComputeResult);
}
