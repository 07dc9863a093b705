// The prover that the static program carries. Its argument is a file with the request: see carried_prover.cc.
#include <string>

#include "base/child_messages.h"
#include "base/wire.h"
#include "induction/attempt.h"

int main(int /*count*/, char** arguments) {
  using namespace ringcheck;
  serve_as_child([&](std::string_view) {
    const std::string request = read_message(std::stoi(arguments[1])).value();
    return wire::encode(induction::answer(wire::decode<induction::Request>(request).value()));
  });
}
