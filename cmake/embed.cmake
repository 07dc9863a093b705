# ringcheck_embed(TARGET FUNCTION FOLDER): builds the files of FOLDER (from the project's root) into TARGET, as
#
#   std::string_view ringcheck::FUNCTION(std::string_view name);
#
# which gives the bytes of the file of that name, or an empty view if there is none. The caller declares it.
# The build runs this file as a script to write the function.
if(CMAKE_SCRIPT_MODE_FILE)
  file(GLOB_RECURSE names RELATIVE ${FOLDER} ${FOLDER}/*)
  set(body "")
  foreach(name IN LISTS names)
    file(READ ${FOLDER}/${name} bytes HEX)
    file(SIZE ${FOLDER}/${name} size)
    string(REGEX REPLACE "(..)" "\\\\x\\1" bytes "${bytes}")
    string(APPEND body "  if (name == \"${name}\") return {\"${bytes}\", ${size}};\n")
  endforeach()
  file(WRITE ${OUTPUT} "#include <string_view>\nnamespace ringcheck {\n"
       "std::string_view ${FUNCTION}(std::string_view name) {\n${body}  return {};\n}\n}\n")
  return()
endif()

function(ringcheck_embed target function folder)
  set(folder ${PROJECT_SOURCE_DIR}/${folder})
  set(output ${CMAKE_CURRENT_BINARY_DIR}/${function}.cc)
  file(GLOB_RECURSE files CONFIGURE_DEPENDS ${folder}/*)
  add_custom_command(
    OUTPUT ${output}
    COMMAND ${CMAKE_COMMAND} -DFOLDER=${folder} -DFUNCTION=${function} -DOUTPUT=${output}
            -P ${CMAKE_CURRENT_FUNCTION_LIST_FILE}
    DEPENDS ${files} ${CMAKE_CURRENT_FUNCTION_LIST_FILE}
    VERBATIM)
  # As a source of TARGET itself, it would hold up all the others until each library that TARGET links is built.
  add_library(${function} OBJECT ${output})
  target_sources(${target} PRIVATE $<TARGET_OBJECTS:${function}>)
endfunction()
