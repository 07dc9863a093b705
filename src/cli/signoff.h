// Writes the pages of `--signoff`. For one thread.
#pragma once

#include <string>

#include "cli/jobs.h"
#include "report/night.h"

namespace ringcheck::cli {

// Throws InputError if it cannot be made or written. An empty path passes.
void make_signoff_folder(const std::string& folder);

// Puts a red page in the place of each that an earlier run left there.
void void_signoff_pages(const std::string& folder);

void write_signoff_pages(Client& client, const Night& night, Jobs jobs, const std::string& folder);

}  // namespace ringcheck::cli
