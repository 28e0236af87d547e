// Directories of one user in a directory where anyone can take a name, such as /tmp or a scratch file system.
#pragma once

#include <string>

namespace metacomm {

// Whether `path` is an entry of this user, also if a file server maps the user to another id. A symbolic link
// is not followed.
bool IsOwnEntry(const std::string& path);

// Creates the directory `path` with mode 0700, and its parents, unless it exists. Throws kInvalidArgument,
// with a message that names the site's key `setting_name`, if another user has that name. Throws kSystem.
void ClaimPrivateDirectory(const std::string& path, const std::string& setting_name);

}  // namespace metacomm
