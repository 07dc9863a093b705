// Random statements for one thread.
//
// Each draft enables only some kinds of action and favours a few words, so that its threads conflict often
// and so that some drafts lack each feature altogether. An action that waits is mostly chosen only after one
// that can end the wait.
#pragma once

#include <string>
#include <vector>

#include "random/world.h"

namespace ringcheck::generator {

class Actions {
 public:
  explicit Actions(World& world, bool uses_third_host = false);

  // Makes `actor` the thread that the other members write for.
  Actions& of(Actor& actor);

  // One statement, or a few on one line.
  std::string any();
  // The endless body of a service.
  std::string service_loop();

  // Keeps a value that a word can hold, or an offset of 0 to 3, in the next register.
  std::string observe(const std::string& value);
  std::string observe_offset(const std::string& offset);
  std::string load();
  // Options for a post, which start with a comma. The post is signaled only if that is asked for.
  std::string options(bool signaled);

  // The statement that posts a random verb, with random options.
  std::string post_on(const std::string& pair, bool must_signal);

 private:
  using Kind = std::string (Actions::*)();

  // Operands.
  std::string word_of(char host);
  std::string changed_word_of(char host);
  std::string span_of(char host, int words, bool changes);
  std::string value();
  std::string known_register();
  std::string queue_pair();
  char peer(const std::string& pair) const;
  std::string test();
  std::string condition();
  std::string nested();

  // On the CPU.
  std::string store();
  std::string add_to_word();
  std::string fence();
  std::string half_fence();
  std::string cpu_atomic();
  std::string await_word();
  std::string choose_value();
  std::string branch();
  std::string choice();
  std::string repeat();
  std::string call();
  std::string use_array();
  std::string deliver();
  std::string stop();

  // On the fabric.
  std::string request(const std::string& pair);
  std::string notify(const std::string& pair);
  std::string take_completion(const std::string& pair);
  std::string post();
  std::string post_and_poll();
  std::string store_and_post();
  std::string refill();
  std::string read_back();
  std::string poll();
  std::string receive();
  std::string observe_test();
  std::string await_test();
  std::string close();
  std::string settle();
  std::string switch_lane();

  World& world_;
  Dice& dice_;
  Actor* actor_ = nullptr;
  std::vector<Kind> kinds_;
  std::vector<int> verbs_;
  std::vector<std::string> words_;
  std::vector<std::string> pairs_;
  int option_percent_;
  int depth_ = 0;  // Of the blocks around the action being written.
};

}  // namespace ringcheck::generator
