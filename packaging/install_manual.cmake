# Installs README.md, which is the manual's index, and every file that links lead to from there. Each
# keeps its place in the tree, so that the links still work.
# Needs source_dir, and manual_dir, which may be relative to the prefix.
cmake_policy(VERSION 3.25)
cmake_path(ABSOLUTE_PATH manual_dir BASE_DIRECTORY ${CMAKE_INSTALL_PREFIX})

set(pending README.md CHANGELOG.md)
set(installed "")
while(pending)
  list(POP_FRONT pending name)
  if(name IN_LIST installed)
    continue()
  endif()
  list(APPEND installed ${name})
  cmake_path(GET name PARENT_PATH folder)
  file(INSTALL ${source_dir}/${name} DESTINATION ${manual_dir}/${folder} USE_SOURCE_PERMISSIONS)
  if(NOT name MATCHES "\\.md$")
    continue()
  endif()
  file(READ ${source_dir}/${name} text)
  string(REPLACE "](" "link:(" text "${text}")  # CMake can't split a list with stray brackets
  string(REGEX MATCHALL "link:\\([A-Za-z0-9_./-]+[#)]" links "${text}")
  foreach(link IN LISTS links)
    string(REGEX REPLACE "^link:.(.*).$" "\\1" target "${link}")
    cmake_path(APPEND folder ${target} OUTPUT_VARIABLE target)
    cmake_path(NORMAL_PATH target)
    if(EXISTS ${source_dir}/${target})  # code can look like a link; a test finds the dead ones
      list(APPEND pending ${target})
    endif()
  endforeach()
endwhile()
