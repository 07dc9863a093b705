// Ladders in a report. Each is one row, which names the sizes that were proved and says nothing of those
// between. Thread-safe.
#pragma once

#include "report/night.h"

namespace ringcheck {

// A row for each of the jobs that is a rung.
std::vector<NightRow> judge_rungs(const std::vector<nlohmann::json>& jobs, bool require_covers);

// Puts one row in the place of the rungs of each ladder. It is as expected only if all of them are, up to the
// size that was asked for. It is compared with the ladder of `rungs_before` that its rungs were paired with.
void fold_ladders(std::vector<NightRow>& rows, std::vector<NightRow> rungs_before = {});

// These take such a row.
std::string ladder_summary(const NightRow& row);  // "asked for SLOTS=512; proved for SLOTS=1, 2 and 4".
std::string sizes_text(const NightRow& row, const std::vector<uint64_t>& sizes);  // "SLOTS=1 and 2".
nlohmann::json ladder_json(const NightRow& row);

// A section with each ladder among the rows, and its plot. Empty if there is none.
std::string ladders_text(const std::vector<NightRow>& rows, const TextStyle& style);
std::string ladders_html(const std::vector<NightRow>& rows);

}  // namespace ringcheck
