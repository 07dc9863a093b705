#include "random/world.h"

#include <fmt/format.h>

#include <cctype>

namespace ringcheck::generator {
namespace {

bool mentions(std::string_view text, std::string_view name) {
  const auto in_word = [&](size_t at) {
    return at < text.size() && (std::isalnum(static_cast<unsigned char>(text[at])) != 0 || text[at] == '_');
  };
  for (size_t at = text.find(name); at != std::string_view::npos; at = text.find(name, at + 1)) {
    if (!in_word(at - 1) && !in_word(at + name.size())) {
      return true;
    }
  }
  return false;
}

std::string render_actor(const World& world, size_t index, const std::string& ending) {
  const Actor& actor = world.actors[index];
  std::string body = actor.routines;
  for (const std::string& line : actor.lines) {
    body += line.empty() ? "" : fmt::format("  {}\n", line);
  }
  body += ending.empty() ? "" : fmt::format("  {}\n", ending);
  std::string variables;
  for (int i = 0; i < kRegisters; ++i) {
    if (mentions(body, fmt::format("r{}", i))) {
      variables += fmt::format("  var r{}: {}..{};\n", i, world.low, world.low + 3);
    }
  }
  variables += mentions(body, "lane") ? fmt::format("  var lane: 0..{};\n", world.lanes - 1) : "";
  variables += mentions(body, "v") ? fmt::format("  var v[2]: {}..{};\n", world.low, world.low + 3) : "";
  return fmt::format("{} t{} on {} {{\n{}{}}}\n", actor.is_service ? "service" : "process", index, actor.host,
                     variables, body);
}

}  // namespace

std::string random_settings(Dice& dice, bool is_array, int reliable_percent, int least_depth) {
  std::string text;
  const auto set = [&](int percent, std::string_view key, const std::vector<std::string>& values) {
    if (dice.chance(percent)) {
      const std::string value = dice.among(values);
      text += is_array && dice.chance(25) ? fmt::format(" {} = i ? {} : {};", key, dice.among(values), value)
                                          : fmt::format(" {} = {};", key, value);
    }
  };
  set(75, "path",
      is_array ? std::vector<std::string>{"i", "i", "1"} : std::vector<std::string>{"0", "1", "2"});
  set(reliable_percent, "reliable", {"true", "true", "true", "false"});
  set(80, "depth", {std::to_string(least_depth), "2", "2", "3"});
  set(90, "when_full", {"overflow", "wait", "wait", "wait", "wait", "wait", "wait", "wait"});
  set(100, "frees", {"poll", "ack"});
  set(40, "unplaced", {"1", "2", "3"});
  set(100, "atomics", {"any", "any", "ordered"});
  if (dice.chance(25)) {
    text += " placement = any; arrival = any;";
  } else {
    set(45, "placement", {"any", "word", "word", "message"});
    text += " arrival = ordered;";
  }
  set(30, "notice", {"early", "early", "ordered"});
  return text;
}

World::World(Dice& source) : dice(source) {
  low = dice.one_of({0, 0, 0, 0, 0, 1, 5, -1, -2, -7});
  lanes = dice.between(1, 2);
  slots = dice.one_of({2, 2, 3});
  for (int faults = dice.one_of({0, 0, 0, 0, 1, 1, 1, 1, 2}); faults > 0; --faults) {
    add_fault();
  }
  cpu = dice.one_of({" cpu = sc;", " cpu = sc;", " stores = 1;", " stores = 3;", "", "", " cpu = arm;",
                     " cpu = arm; stores = 1;", " cpu = arm; stores = 3;"});
  cpu += dice.maybe(50, " dead_adapter = flushes;");
  ownership = dice.chance(15);
  const auto declare = [&](const std::string& name, std::string_view head, char first, char second,
                           int reliable) {
    if (dice.chance(30)) {
      std::swap(first, second);
    }
    queue_pairs[name] = fmt::format("qp {}: {} <-> {} {{{} }}\n", head, first, second,
                                    random_settings(dice, name == "q", reliable));
  };
  declare("q", "q[i in LANES]", 'a', 'b', 12);
  declare("c", "c", 'a', 'b', 85);
  declare("r", "r", 'a', 'd', 50);
  declare("s", "s", 'd', 'b', 50);
  declare("self", "self", 'b', 'b', 50);
  has_devices = dice.chance(15);
  for (const char host : {'a', 'b', 'd'}) {
    for (const char word : {'x', 'y', 'm'}) {
      std::string type = fmt::format("{}..{}", low, low + 3);
      if (low == 0 && dice.chance(30)) {
        type = fmt::format("mod {}", dice.between(2, 4));
      }
      types[fmt::format("{}.{}", host, word)] = type + dice.maybe(has_devices ? 60 : 0, " device");
      types[fmt::format("{}.{}", host, word)] += dice.maybe(8, " = " + value(1));
    }
  }
}

void World::add_fault() { ++*dice.one_of({&loss, &loss, &link_failures, &link_failures, &nic_failures}); }

Actor& World::add_actor(char host, bool is_service) {
  return actors.emplace_back(Actor{.host = host, .is_service = is_service});
}

std::string World::render(const std::vector<std::string>& endings, const std::string& properties) const {
  std::string threads;
  for (size_t i = 0; i < actors.size(); ++i) {
    threads += render_actor(*this, i, endings[i]);
  }
  threads += properties;
  if (mentions(threads, "abort")) threads += "may_abort faults > 0;\n";
  std::string links = resources;
  for (const auto& [name, declaration] : queue_pairs) {
    links += mentions(threads, name) ? declaration : "";
  }
  std::string text = fmt::format(
      "param LANES = {};\nfabric {{ loss = {}; link_failures = {}; nic_failures = {};{} }}\n", lanes, loss,
      link_failures, nic_failures, cpu + (ownership && !mentions(links, "ack") ? " ownership = true;" : ""));
  for (const std::string host : {"a", "b", "d"}) {
    if (!mentions(links + threads, host)) {
      continue;
    }
    text += fmt::format("host {} {{", host);
    for (const std::string word : {"x", "y", "m"}) {
      const std::string name = fmt::format("{}.{}", host, word);
      if (mentions(threads, name)) {
        text += fmt::format(" mem {}{}: {};", word, word == "m" ? fmt::format("[{}]", slots) : "",
                            types.at(name));
      }
    }
    for (size_t i = 0; i < actors.size(); ++i) {
      text +=
          mentions(threads, fmt::format("{}.seen{}", host, i)) ? fmt::format(" mem seen{}: 0..64;", i) : "";
    }
    text += " }\n";
  }
  if (mentions(threads, "out")) {
    links += fmt::format("stream out: {}{};\n", messages, unordered ? " unordered" : "");
  }
  return text + links + threads;
}

}  // namespace ringcheck::generator
