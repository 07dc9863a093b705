# Run as a script at build time: writes OUTPUT, which defines
#
#   std::vector<std::string_view> ringcheck::prover_files();
#
# That gives the bytes of PROGRAM's loader, of PROGRAM, and then of each of its shared libraries.
file(GET_RUNTIME_DEPENDENCIES EXECUTABLES ${PROGRAM} RESOLVED_DEPENDENCIES_VAR libraries)
set(loader ${libraries})
list(FILTER loader INCLUDE REGEX "/ld-linux")
list(FILTER libraries EXCLUDE REGEX "/ld-linux")
list(GET loader 0 loader)

foreach(file IN LISTS loader PROGRAM libraries)
  # A compiler cache does not read what `.incbin` names, so the text must change with it.
  file(SHA256 ${file} hash)
  set(name prover_file_${hash})
  string(APPEND data "asm(R\"(.pushsection .rodata\n${name}: .incbin \"${file}\"\n${name}_end: .popsection)\");\n"
                     "extern \"C\" const char ${name}[], ${name}_end[];\n")
  string(APPEND views "  files.emplace_back(${name}, ${name}_end);\n")
endforeach()
file(WRITE ${OUTPUT} "#include <string_view>\n#include <vector>\n${data}namespace ringcheck {\n"
     "std::vector<std::string_view> prover_files() {\n  std::vector<std::string_view> files;\n${views}"
     "  return files;\n}\n}\n")
