// The fingerprint of the running process.
#pragma once

#include "ensemble/ensemble.h"
#include "ensemble/identity/code_pin.h"

namespace metacomm {

// Used on the thread that runs the ensemble's callbacks.
class ProcessCode {
 public:
  explicit ProcessCode(const EnsembleDefinition& ensemble) : ensemble_(ensemble) {}

  // Adds the components that the process has gained, and returns whether there are any. A file is read once.
  // If the script was edited after the process had started, this restarts the process.
  bool UpdateFingerprint();
  // Whether the process has loaded a library since UpdateFingerprint.
  bool HasLoadedLibrary() const;
  // The master has admitted the fingerprint in `revision`: copies the user's own files.
  void PinFiles(uint32_t revision);

  const Fingerprint& fingerprint() const { return fingerprint_; }
  const CodePin& pin() const { return pin_; }

 private:
  void AddCommand();
  void AddLibraries();
  void AddFile(const std::string& name, const std::filesystem::path& path);

  const EnsembleDefinition& ensemble_;
  const CodePin pin_{GetCodeDirectory()};
  Fingerprint fingerprint_;
  std::vector<std::filesystem::path> files_to_pin_;
  std::string interpreter_prefix_;  // The installation of the script's interpreter, if there is a script.
  uint64_t library_load_count_ = 0;
};

// Whether the file was written while this process was running. A time in the future is a file server's clock.
bool WasWrittenSinceStart(const std::filesystem::path& path);

// Returns the arguments of this process, from argv[0]. Throws kSystem.
std::vector<std::string> ReadCommandLine();

// Exits, and has the agent start this process again at once.
[[noreturn]] void RestartProcess(const std::string& reason);

// Grows whenever this process loads a shared library.
uint64_t GetLibraryLoadCount();

}  // namespace metacomm
