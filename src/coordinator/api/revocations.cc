#include "coordinator/api/revocations.h"

#include <fstream>
#include <iterator>
#include <nlohmann/json.hpp>

#include "base/durable_file.h"

namespace ringcheck::coordinator {

namespace {

std::optional<std::string> revocations_text(const JobIndex& index) {
  return encode_entry({.change = index.revocations()});
}

std::string accusations_text(const BarLists::Accusations& accusations) {
  nlohmann::json rows = nlohmann::json::array();
  for (const auto& [worker, holder] : accusations) rows.push_back({worker.name, worker.id, holder});
  return rows.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

// None, if the file is missing or damaged.
std::vector<std::array<std::string, 3>> read_accusations(const std::filesystem::path& file) {
  try {
    return nlohmann::json::parse(std::ifstream(file));
  } catch (const std::exception&) {
    return {};
  }
}

}  // namespace

Revocations::Revocations(std::filesystem::path file, JobLog& log, BarLists& bar_lists, const Peers& peers,
                         PeerPort& port)
    : file_(std::move(file)), log_(log), bar_lists_(bar_lists), peers_(peers), port_(port) {
  port.handle("revoked", 2, [this, &log](const nlohmann::json& user) {
    log.sync();
    return nlohmann::json(before_ms(user));
  });
  port.handle("accused", 1, [this](const nlohmann::json& id) {
    return nlohmann::json(std::ranges::any_of(
        bar_lists_.accusations(), [&](const auto& accusation) { return id == accusation.first.id; }));
  });
  std::ifstream input(file_, std::ios::binary);
  const std::string copy(std::istreambuf_iterator<char>(input), {});
  if (head_of_entry(copy)) {
    remembered_.apply(decode_entry(copy).change);
    log_has_remembered_bars();  // So the first sync saves those that it lacks.
  }
  keeper_ = std::jthread([this](const std::stop_token& stop) { keep_copy(stop); });
  accusations_keeper_ = std::jthread([this](const std::stop_token& stop) { keep_accusations(stop); });
}

bool Revocations::log_has_remembered_bars() const {
  return bar_lists_.exchange(bar_lists_.list_of(remembered_.bars()), "this coordinator").has_value();
}

int64_t Revocations::before_ms(const std::string& user) const {
  const int64_t remembered_ms = log_.caught_up() ? 0 : remembered_.revoked_before_ms(user);
  return std::max(remembered_ms,
                  log_.read([&](const JobIndex& index) { return index.revoked_before_ms(user); }));
}

int64_t Revocations::ask_others(const std::string& user, int self) const {
  for (int member = 0; member < kCoordinatorCount; ++member) {
    if (member == self || !peers_.status(member).ready) continue;
    if (const std::optional<nlohmann::json> answer = port_.call(member, "revoked", user, 500ms))
      return *answer;
  }
  return 0;
}

bool Revocations::is_accused(const std::string& id) const {
  return std::ranges::any_of(std::array{0, 1, 2}, [&](int member) {
    return peers_.status(member).reachable &&
           port_.call(member, "accused", id, 2s).value_or(false).get<bool>();
  });
}

void Revocations::keep_accusations(const std::stop_token& stop) const {
  const std::filesystem::path file = file_.parent_path() / "accused";
  const std::string trouble = "the list of accused workers cannot be saved";
  BarLists::Accusations kept;
  for (const auto& [name, id, holder] : read_accusations(file)) kept[{name, id}] = holder;
  for (const auto& [worker, holder] : kept) bar_lists_.accuse(worker, holder);
  while (rest(stop, 200ms)) {
    const BarLists::Accusations present = bar_lists_.accusations();
    try {
      if (present != kept) write_durably(file, accusations_text(present), 0600);
      kept = present;
      log_.troubles().clear(trouble);
    } catch (const std::system_error& error) {
      log_.troubles().note(trouble, error.what());
    }
  }
}

void Revocations::keep_copy(const std::stop_token& stop) const {
  std::string copy = revocations_text(remembered_).value_or("");
  const std::string trouble = "the copy of the revocations cannot be saved";
  std::optional<uint64_t> copied_count;
  for (uint64_t length = 0; !stop.stop_requested(); log_.await_change(length, 1s)) {
    length = log_.length();
    const uint64_t count = log_.read([](const JobIndex& index) { return index.revocation_count(); });
    if (!log_.caught_up() || count == copied_count || (!copied_count && !log_has_remembered_bars())) continue;
    const std::string bytes = log_.read(revocations_text).value_or(copy);
    try {
      if (bytes != copy) write_durably(file_, bytes, 0600);
      copy = bytes;
      copied_count = count;
      log_.troubles().clear(trouble);
    } catch (const std::system_error& error) {
      log_.troubles().note(trouble, error.what());
    }
  }
}

}  // namespace ringcheck::coordinator
