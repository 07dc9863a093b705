// Writes the pages of `--signoff`. For one thread.
#pragma once

#include <string>
#include <utility>
#include <vector>

#include "cli/jobs.h"
#include "report/night.h"

namespace ringcheck::cli {

// Throws InputError if it cannot be made or written. An empty path passes.
void make_signoff_folder(const std::string& folder);

// The path of each page that is there already, and the red page to put in its place.
std::vector<std::pair<std::string, std::string>> voided_signoff_pages(const std::string& folder);

void write_signoff_pages(Client& client, const Night& night, Jobs jobs, const std::string& folder);

}  // namespace ringcheck::cli
