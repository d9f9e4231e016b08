# add_bpf_object(LIBRARY FOLDER/NAME.cc): compiles the file for the kernel, and gives LIBRARY the object file as
# the bytes from ff_bpf_NAME to ff_bpf_NAME_end.
find_program(BPF_COMPILER clang++-19 REQUIRED)

function(add_bpf_object library file)
  set(source ${PROJECT_SOURCE_DIR}/${file})
  cmake_path(GET file STEM name)
  set(object ${CMAKE_CURRENT_BINARY_DIR}/${name}.bpf.o)
  # The programs share the product's headers, so the standard library's must parse as they do on this machine.
  set(system_headers ${CMAKE_CXX_IMPLICIT_INCLUDE_DIRECTORIES})
  list(FILTER system_headers INCLUDE REGEX "c\\+\\+|include/${CMAKE_LIBRARY_ARCHITECTURE}")
  list(TRANSFORM system_headers PREPEND -isystem)
  add_custom_command(
    OUTPUT ${object}
    COMMAND ${BPF_COMPILER} -target bpf -mcpu=v3 -std=c++20 -O2 -g -fno-exceptions -fno-rtti
            # The verifier follows pointers best through inlined code.
            -mllvm -inline-threshold=100000 -mllvm -inline-cold-callsite-threshold=100000
            -Wall -Wextra -Werror -Wno-missing-field-initializers -ffile-prefix-map=${PROJECT_SOURCE_DIR}=.
            -D__${CMAKE_SYSTEM_PROCESSOR}__ -D_GNU_SOURCE "-D__builtin_ia32_pause()=" ${system_headers}
            -I${PROJECT_SOURCE_DIR}/src -MD -MF ${object}.d -c ${source} -o ${object}
    DEPENDS ${source}
    DEPFILE ${object}.d
    VERBATIM)
  set(wrapper ${CMAKE_CURRENT_BINARY_DIR}/${name}.bpf.s)
  file(CONFIGURE OUTPUT ${wrapper} CONTENT [[
.section .note.GNU-stack, "", %progbits
.section .rodata
.global ff_bpf_${name}, ff_bpf_${name}_end
.balign 8
ff_bpf_${name}: .incbin "${object}"
ff_bpf_${name}_end:
]])
  add_custom_command(
    OUTPUT ${wrapper}.o
    COMMAND ${CMAKE_CXX_COMPILER} -c ${wrapper} -o ${wrapper}.o
    DEPENDS ${object} ${wrapper})
  target_sources(${library} PRIVATE ${wrapper}.o)
endfunction()
