#include "launcher/config/job_files.h"

#include <fmt/format.h>

#include "gateway/link/credentials.h"
#include "wire/directory_layout.h"

namespace metacomm {

Path FindJobDirectory(const Path& path) {
  for (const Path& candidate : {path, path / kJobDirectory}) {
    if (access((candidate / kJobFile).c_str(), R_OK) == 0) return std::filesystem::canonical(candidate);
  }
  throw Error(ErrorCode::kInvalidArgument,
              fmt::format("{} has no readable {}: expected the output directory of `metacomm run`, or a job "
                          "directory from `metacomm init`",
                          path.string(), kJobFile));
}

JobDescription ReadJobDescription(const Path& job_directory) {
  return ParseJobDescription(ReadFile(job_directory / kJobFile));
}

JobFiles ReadJobFiles(const Path& job_directory, bool is_complete) {
  std::vector names = {kJobFile, kSecretFile};
  if (is_complete) {
    names.insert(names.end(),
                 {kAuthorityCertificateFile, kGatewayCertificateFile, kGatewayKeyFile, kConfigFile});
  }
  JobFiles files;
  for (const char* name : names) files[name] = ReadFile(job_directory / name);
  return files;
}

void WriteJobFiles(const Path& job_directory, const JobFiles& files) {
  if (std::filesystem::exists(job_directory / kJobFile) &&
      ReadJobDescription(job_directory).job_id != ParseJobDescription(files.at(kJobFile)).job_id) {
    throw Error(ErrorCode::kInvalidArgument,
                job_directory.parent_path().string() + " belongs to another job; use an empty directory");
  }
  CreatePrivateDirectory(job_directory);
  for (const auto& [name, content] : files) {
    const Path path = job_directory / Path(name).filename();
    if (!std::filesystem::exists(path) || ReadFile(path) != content)
      ReplaceFile(path, content, {.is_private = true});
  }
}

void ImportJobFiles(const Path& source, const Path& job_directory) {
  if (std::error_code is_missing; std::filesystem::equivalent(source, job_directory, is_missing)) return;
  JobFiles files = ReadJobFiles(source, true);
  if (std::filesystem::exists(job_directory / kConfigFile) &&
      std::filesystem::exists(job_directory / kJobFile) &&
      ReadJobDescription(job_directory).job_id == ReadJobDescription(source).job_id) {
    for (const char* name : {kJobFile, kConfigFile}) files[name] = ReadFile(job_directory / name);
  }
  WriteJobFiles(job_directory, files);
}

}  // namespace metacomm
