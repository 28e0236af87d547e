# What `metacomm.open` loads. It is apart from libmetacomm.so, because ranks do not need the export.
file(GLOB reader_sources CONFIGURE_DEPENDS *.cc)
add_library(metacomm_reader MODULE ${reader_sources})
# An interpreter's environment has its own, newer libstdc++ and libcrypto, which the system's must not displace.
find_library(METACOMM_STATIC_CRYPTO libcrypto.a)
target_link_libraries(metacomm_reader PRIVATE metacomm_host -static-libstdc++)
if(METACOMM_STATIC_CRYPTO)
  target_link_libraries(metacomm_reader PRIVATE -Wl,--undefined=EVP_EncodeBlock ${METACOMM_STATIC_CRYPTO})
endif()
target_link_options(metacomm_reader PRIVATE -Wl,--as-needed -Wl,--no-undefined
                    -Wl,--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exported_symbols.map)
set_target_properties(metacomm_reader PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib/metacomm
                      BUILD_WITH_INSTALL_RPATH ON INSTALL_RPATH $ORIGIN/system)
install(TARGETS metacomm_reader LIBRARY DESTINATION lib/metacomm)
