# One fuzzer for each source file here; ./run builds and runs them. Other builds only compile them,
# so that they keep up with the code.
option(PSET_FUZZ "Link the fuzzers with libFuzzer; needs clang" OFF)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
foreach(source IN LISTS sources)
  cmake_path(GET source STEM name)
  if(PSET_FUZZ)
    add_executable(fuzz_${name} ${source})
    target_link_options(fuzz_${name} PRIVATE -fsanitize=fuzzer)
  else()
    add_library(fuzz_${name} OBJECT ${source})
    target_compile_options(fuzz_${name} PRIVATE -O1)
    pset_precompiled(fuzz_${name})
  endif()
  target_include_directories(fuzz_${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(fuzz_${name} PRIVATE pset_desk pset_wire pset_storage pset_layout_file)
endforeach()
target_link_libraries(fuzz_flush_folder PRIVATE pset_flush_helper)
