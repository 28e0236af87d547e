#pragma once

#include "ensemble/protocol/messages.h"

namespace metacomm {

// The working directories of added workers that differ from those of their site's configured workers. Another
// version of a file there is no edit.
class WorkingDirectoryIndex {
 public:
  // Returns why the worker is turned away, or an empty string.
  std::string AdmitWorker(SiteIndex site, const AdmissionRequest& request) {
    if (!request.is_added) configured_directories_[site] = request.working_directory;
    const auto configured = configured_directories_.find(site);
    if (configured == configured_directories_.end() || configured->second == request.working_directory)
      return "";
    return rejections_[{site, request.host}][request.working_directory];
  }

  // Turns away the added workers in all such directories of `host`. Returns false if it has none.
  bool RejectDirectories(SiteIndex site, const std::string& host, const std::string& message) {
    auto& directories = rejections_[{site, host}];
    for (auto& [directory, rejection] : directories) rejection = message;
    return !directories.empty();
  }

 private:
  std::map<SiteIndex, std::string> configured_directories_;
  // By site and host, and then by directory.
  std::map<std::pair<SiteIndex, std::string>, std::map<std::string, std::string>> rejections_;
};

}  // namespace metacomm
