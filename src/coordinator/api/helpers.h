// Work whose cost a user's text decides, such as checking a variant, runs in a helper: this program started
// again, with limits on memory and processor time. Starting one costs far more than most requests, so it
// serves one after another, for as long as any are waiting.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "coordinator/api/allowance.h"

namespace ringcheck::coordinator {

// Thread-safe.
class Helpers {
 public:
  class Process;

  explicit Helpers(Allowance& allowance) : allowance_(allowance) {}

  // The helpers that are idle. Each request holds it from its arrival, and they end with the last holder.
  class Crew {
   public:
    explicit Crew(Allowance& allowance);
    ~Crew();

    // Throws Refusal: kTooLarge past a limit, in a sentence that starts with `what`. While it waits, for its
    // share of the allowance or for the helper, it calls `check_wanted`, and what that throws ends the
    // helper.
    std::string call(std::string_view what, std::string_view request, uint64_t wanted_bytes,
                     const std::function<void()>& check_wanted);

   private:
    Allowance& allowance_;
    std::mutex mutex_;
    std::vector<std::unique_ptr<Process>> idle_;
  };

  std::shared_ptr<Crew> crew();

 private:
  Allowance& allowance_;
  std::mutex mutex_;
  std::weak_ptr<Crew> crew_;
};

// The helper's side.
[[noreturn]] void serve_requests(const std::function<std::string(std::string_view request)>& reply_to);

}  // namespace ringcheck::coordinator
