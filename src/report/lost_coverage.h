// What a variant's earlier job reached and its later one does not. Thread-safe.
#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "language/program.h"

namespace ringcheck {

struct StatementLine {
  std::string file;
  uint32_t line = 0;
  uint32_t column = 0;
  std::string text;  // Of the whole line, without its indentation.
};

// It compiles the variant. Throws InputError.
std::vector<StatementLine> statement_lines(const Variant& variant);

// Those of the text that a job was submitted with.
using StatementsOfJob = std::function<std::vector<StatementLine>(const std::string& id)>;

// One phrase for each such cover and statement. There are none unless `job` is safe, since only then is what
// it did not reach unreachable. `statements_of` is called only if the two jobs differ in their unreached
// statements.
std::vector<std::string> lost_coverage(const nlohmann::json& job, const nlohmann::json& earlier,
                                       const StatementsOfJob& statements_of);

}  // namespace ringcheck
