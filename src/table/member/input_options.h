// Reads the files of --template and --shared-input.
#pragma once

#include "table/input/table_job.h"

namespace metacomm {

// Also reads pipes. `option` names the file in messages. Throws kInvalidArgument.
std::string ReadUserFile(const std::string& path, std::string_view option);

// Each option is "SOURCE[:TARGET]". Sets the templates, the shared inputs and their directories in
// `definition`, which must have its outputs and member inputs. Throws kInvalidArgument.
void ReadInputOptions(const std::vector<std::string>& templates,
                      const std::vector<std::string>& shared_inputs, MemberDefinition& definition);

}  // namespace metacomm
