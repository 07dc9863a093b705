#include "cli/manifest.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <cmath>
#include <nlohmann/json.hpp>
#include <set>

#include "base/error.h"
#include "base/json_limits.h"
#include "base/wire.h"
#include "cli/night_entries.h"
#include "cli/terminal.h"
#include "cli/times.h"
#include "coordinator/common/clock.h"
#include "language/excluded.h"
#include "report/night.h"
#include "report/verdict_text.h"

namespace ringcheck::cli {
namespace {

using nlohmann::json;

constexpr size_t kMaxManifestBytes = size_t{4} << 20;
constexpr int kMaxManifestNesting = 8;

void demand(bool holds, const std::string& place, std::string_view what) {
  if (!holds) throw InputError(fmt::format("`{}` {}", place, what));
}

// A repeated key is refused, since only its last value would count.
json parse_manifest(const std::string& text) {
  if (const auto excess = json_excess(text, SIZE_MAX)) throw InputError("it " + *excess);
  std::vector<std::set<std::string>> open_objects;
  const auto watch = [&](int depth, json::parse_event_t event, const json& value) {
    if (depth > kMaxManifestNesting) throw InputError("it is nested too deeply to be a manifest");
    if (event == json::parse_event_t::object_start) open_objects.emplace_back();
    if (event == json::parse_event_t::object_end) open_objects.pop_back();
    if (event == json::parse_event_t::key)
      demand(open_objects.back().insert(value.get<std::string>()).second, value, "is given twice");
    return true;
  };
  try {
    return json::parse(text, watch, true, true);
  } catch (const json::exception& error) {
    const std::string_view what = error.what();
    throw InputError(std::string(what.substr(what.find(' ') + 1)));
  }
}

uint64_t manifest_count(const json& value, const std::string& place, double most) {
  const double number = value.is_number() ? value.get<double>() : 0;
  demand(number >= 1 && number <= most && number == std::floor(number), place,
         fmt::format("must be a whole number from 1 to {:.0f}", most));
  return static_cast<uint64_t>(number);
}

Sweep manifest_sweep(const json& params, const std::string& place) {
  demand(params.is_object(), place, "must be an object, as {\"SLOTS\": [2, 4]}");
  Sweep sweep;
  for (const auto& [name, given] : params.items()) {
    std::vector<std::string> values;
    for (const json& value : given.is_array() ? given : json::array({given})) {
      demand(value.is_string() || value.is_number_integer() || value.is_boolean(),
             fmt::format("{}.{}", place, name),
             "must be a whole number, a boolean or a name, or a list of them");
      values.push_back(value.is_string() ? value.get<std::string>() : value.dump());
    }
    demand(!values.empty(), fmt::format("{}.{}", place, name), "is an empty list");
    sweep.emplace_back(name, values);
  }
  return sweep;
}

// The keys that a job, or the manifest for all its jobs, may set.
void apply_setting(ManifestEntry& entry, const std::string& key, const json& value,
                   const std::string& place) {
  if (key == "expect") {
    demand(
        value.is_string() && is_expectation(value.get<std::string>()), place,
        R"(must be "safe", "incomplete", "violation", or a violation with its kinds, as "violation duplicate|corrupt")");
    entry.expect = value;
  } else if (key == "require_covers" || key == "assumptions" || key == "exhaustive") {
    demand(value.is_boolean(), place, "must be true or false");
    (key == "assumptions"  ? entry.limits.assumptions
     : key == "exhaustive" ? entry.limits.exhaustive
                           : entry.require_covers) = value;
  } else if (key == "max_states") {
    entry.limits.max_states = manifest_count(value, place, 1e15);
  } else if (key == "max_time") {
    const auto ms = parse_duration(value.is_string() ? value.get<std::string>() : value.dump());
    demand(ms.has_value(), place, fmt::format("must be {}", kDurationForms));
    entry.limits.time.max_ms = ms.value_or(0);
  } else if (key == "finish_by") {
    entry.finish_by = value.is_string() ? value.get<std::string>() : "";
    entry.limits.time.finish_by_ms =
        parse_clock_time(entry.finish_by, coordinator::unix_time_ms()).value_or(0);
    demand(entry.limits.time.finish_by_ms > 0, place, R"(must be a time, as "07:00" or "2027-01-31 07:00")");
  } else if (key == "trace") {
    demand(value.is_string() && names_a_trace(value.get<std::string>()), place,
           R"(must be "first", "short" or "shortest")");
    entry.limits.time.ask_for_trace(value.get<std::string>());
    entry.states_trace = true;
  } else if (key == "max_depth") {
    entry.limits.max_depth = manifest_count(value, place, UINT32_MAX);
  } else {
    demand(key == "workers", place,
           "is not a key of a manifest. A job has file, params, grow, expect, require_covers, assumptions, "
           "exhaustive, max_states, max_depth, max_time, finish_by, trace and workers");
    entry.limits.workers = manifest_count(value, place, UINT32_MAX);
  }
}

Growth manifest_growth(const json& grow, const std::string& place) {
  std::string text = grow.is_string() ? grow.get<std::string>() : "";
  if (grow.is_object() && grow.size() == 1 && grow.front().is_object() && grow.front().size() == 2) {
    text = fmt::format("{}={}..{}", grow.begin().key(), grow.front().value("from", json()).dump(),
                       grow.front().value("to", json()).dump());
  }
  const std::optional<Growth> growth = parse_growth(text);
  demand(growth.has_value(), place,
         R"(must be one rising range, as "SLOTS=1..512" or {"SLOTS": {"from": 1, "to": 512}})");
  return growth.value_or(Growth());
}

void add_ladder(Manifest& manifest, ManifestEntry entry, const Defines& defines, const Growth& growth) {
  entry.sweep = manifest.entries.size();
  const std::string ladder = fmt::format("{} {}={}..{}", variant_label(entry.file, defines), growth.parameter,
                                         growth.from, growth.to);
  for (const uint64_t size : growth.sizes()) {
    entry.defines = growth.defines_at(size, defines);
    entry.rung_label = fmt::format("{} at {}={}", variant_label(entry.file, defines), growth.parameter, size);
    entry.rung = {ladder, growth.parameter, size, growth.to};
    manifest.entries.push_back(entry);
  }
}

void add_manifest_job(Manifest& manifest, ManifestEntry entry, const json& job, const std::string& place) {
  demand(job.is_object() && job.contains("file") && job.at("file").is_string(), place,
         "must be an object with a `file`");
  entry.file = job.at("file");
  for (const auto& [key, value] : job.items()) {
    if (key != "file" && key != "params" && key != "grow")
      apply_setting(entry, key, value, fmt::format("{}.{}", place, key));
  }
  std::optional<Growth> growth;
  if (job.contains("grow")) growth = manifest_growth(job.at("grow"), place + ".grow");
  demand(!growth || entry.expect == "safe", place + ".expect", R"(must be "safe" beside `grow`)");
  add_sweep(manifest, entry, manifest_sweep(job.value("params", json::object()), place + ".params"), growth);
}

Manifest manifest_from(const json& root, const std::filesystem::path& path) {
  demand(root.is_object() && root.contains("jobs") && root.at("jobs").is_array() && !root.at("jobs").empty(),
         "jobs", "must be a list of at least one job");
  const json name = root.value("name", json(path.stem().string()));
  demand(name.is_string() && is_plain_name(name.get<std::string>()), "name",
         "must be 1 to 64 letters, digits, dots, dashes and underscores");
  demand(root.value("format", json(1)) == 1, "format", "must be 1");
  Manifest manifest{.name = name, .folder = path.parent_path()};
  // It must name the file for as long as that exists, whatever becomes of the links and folders on the way.
  manifest.path =
      std::filesystem::weakly_canonical(std::filesystem::absolute(path).parent_path()) / path.filename();
  ManifestEntry defaults;
  for (const auto& [key, value] : root.items()) {
    if (key != "name" && key != "jobs" && key != "format") apply_setting(defaults, key, value, key);
  }
  for (size_t i = 0; i < root.at("jobs").size(); ++i)
    add_manifest_job(manifest, defaults, root.at("jobs")[i], fmt::format("jobs[{}]", i));
  std::set<std::string> labels;
  for (const ManifestEntry& entry : manifest.entries) {
    const std::string label = entry.label();
    demand(labels.insert(label).second, label, "is listed twice");
  }
  return manifest;
}

}  // namespace

std::string ManifestEntry::label() const { return rung ? rung_label : variant_label(file, defines); }

Manifest read_manifest(const std::string& path) {
  const std::string text = read_input_file(path, kMaxManifestBytes);
  try {
    return manifest_from(parse_manifest(text), path);
  } catch (const InputError& error) {
    const char* const not_a_manifest =
        R"(this is not a manifest, which lists variants as {"jobs": [{"file": "a.ring"}]})";
    throw InputError(
        fmt::format("{}: error: {}", path, path.ends_with(".ring") ? not_a_manifest : error.what()));
  }
}

void add_sweep(Manifest& manifest, ManifestEntry entry, const Sweep& sweep,
               const std::optional<Growth>& growth) {
  entry.sweep = manifest.entries.size();
  for (Defines& defines : expand_sweep(sweep)) {
    if (growth) {
      add_ladder(manifest, entry, defines, *growth);
    } else {
      manifest.entries.emplace_back(entry).defines = std::move(defines);
    }
    if (manifest.entries.size() > kMaxSweptVariants)
      throw InputError("the sweeps make more than " + counted(kMaxSweptVariants, "variant"));
  }
}

bool has_json_suffix(const std::string& path) { return boost::iends_with(path, ".json"); }

Manifest sweep_manifest(const std::vector<std::string>& files, const std::vector<std::string>& defines,
                        const JobLimits& limits, const std::optional<Growth>& growth) {
  Manifest manifest;
  const Sweep sweep = parse_sweep(defines);
  for (const std::string& file : files) {
    if (file.find('=') != std::string::npos && !file.ends_with(".ring") && !std::filesystem::exists(file))
      throw InputError(fmt::format("There is no file {0}. Did you mean `-D {0}`?", file));
    add_sweep(manifest, {.file = file, .limits = limits}, sweep, growth);
  }
  return manifest;
}

std::vector<LoadedEntry> load_entries(const Manifest& manifest) {
  std::vector<LoadedEntry> loaded;
  std::set<const ManifestEntry*> excluded;
  std::set<size_t> sweeps_with_others;
  for (const ManifestEntry& listed : manifest.entries) {
    LoadedEntry& entry = loaded.emplace_back(LoadedEntry{&listed});
    try {
      entry.variant = load_program(manifest.folder / listed.file, listed.defines).variant;
    } catch (const Excluded& error) {
      entry.error = error.what();
      excluded.insert(&listed);
    } catch (const InputError& error) {
      entry.error = error.what();
    }
    if (!excluded.contains(&listed)) sweeps_with_others.insert(listed.sweep);
  }
  std::erase_if(loaded, [&](const LoadedEntry& entry) {
    return excluded.contains(entry.listed) && sweeps_with_others.contains(entry.listed->sweep);
  });
  for (const ManifestEntry* listed : excluded) {
    if (!sweeps_with_others.contains(listed->sweep)) continue;
    const auto sweep_of = [](const LoadedEntry& entry) { return entry.listed->sweep; };
    std::ranges::find(loaded, listed->sweep, sweep_of)->skipped.push_back(listed->defines);
  }
  std::map<size_t, std::string> texts;  // By sweep, as a hash.
  for (const LoadedEntry& entry : loaded) {
    if (entry.listed->rung && entry.error.empty())
      texts[entry.listed->sweep] = content_hash(wire::encode(entry.variant.files));
  }
  for (LoadedEntry& entry : loaded) {
    entry.rung = entry.listed->rung;
    if (entry.rung) entry.rung.ladder = content_hash(entry.rung.ladder + texts[entry.listed->sweep]);
  }
  return loaded;
}

}  // namespace ringcheck::cli
