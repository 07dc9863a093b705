// A manifest is known by where it is, since another may have its name. For one thread.
#pragma once

#include <string>
#include <vector>

#include "cli/jobs.h"
#include "cli/manifest.h"
#include "report/night.h"

namespace ringcheck::cli {

// This machine, and the manifest's path.
std::string own_origin(const Manifest& manifest);

// A checkout can have several manifests of one name. So this adds the manifest's folder, within its
// checkout or else from the current folder, and its file if that has another name. It leaves an origin as it
// is that a command has printed.
std::string stated_origin(const std::string& text, const Manifest& manifest);

// Says on standard error which of the runs has several origins, and how one replaces another.
void note_namesakes(const std::vector<RunState>& runs);

// If the runs have another origin, adds a row that fails for each variant that none of `jobs` is of, as it is
// now. Those count, and so a manifest that never ran does not pass on a namesake's.
void add_variants_that_never_ran(Night& night, const Manifest& manifest, const std::vector<RunState>& runs,
                                 const Jobs& jobs);

}  // namespace ringcheck::cli
