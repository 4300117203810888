#!/usr/bin/env bash
# Compiles the static libraries of wick-encoder for one processor, and installs them under PREFIX.
#
# x264, SVT-AV1 and the audio codecs compute in floating point, so another compiler or other flags may change
# a segment's bytes. These are Debian 12's compiler and flags. After any change, run
# "go test -tags install,manual ./test/install", which checks the bytes of every released recipe.
#
# Usage: deploy/release/libraries.sh SOURCES TRIPLET PREFIX
set -euo pipefail
pins=$(realpath "$(dirname "$0")/sources.sha256")
sources=$(realpath "$1")
triplet=$2 # such as aarch64-linux-gnu
prefix=$(realpath --canonicalize-missing "$3")
processor=${triplet%%-*}

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

export CC=$triplet-gcc AR=$triplet-ar RANLIB=$triplet-ranlib
export CFLAGS="-O2 -fPIC -fstack-protector-strong -D_FORTIFY_SOURCE=2 -ffp-contract=off"
export PKG_CONFIG_LIBDIR=$prefix/lib/pkgconfig PKG_CONFIG_PATH=
MAKEFLAGS=-j$(nproc)
export MAKEFLAGS

# The next three unpack compressed headers, subtitles and pictures.
build_zlib() {
	./configure --prefix="$prefix" --static
	make install
}

build_bzip2() {
	make libbz2.a CC="$CC" AR="$AR" RANLIB="$RANLIB" CFLAGS="$CFLAGS"
	install -D -m 0644 libbz2.a "$prefix/lib/libbz2.a"
	install -D -m 0644 bzlib.h "$prefix/include/bzlib.h"
}

build_xz-utils() {
	./configure --prefix="$prefix" --host="$triplet" --disable-shared --disable-nls
	make -C src/liblzma install
}

# AV1
build_dav1d() {
	cat >cross.ini <<-EOF
		[binaries]
		c = '$CC'
		ar = '$AR'
		[built-in options]
		c_args = '$CFLAGS'
		[host_machine]
		system = 'linux'
		cpu_family = '$processor'
		cpu = '$processor'
		endian = 'little'
	EOF
	meson setup out --cross-file cross.ini --prefix "$prefix" --libdir lib --default-library static \
		-Denable_tools=false -Denable_tests=false
	ninja -C out install
}

# VP8 and VP9 with alpha
build_libvpx() {
	CROSS=$triplet- ./configure --prefix="$prefix" --target="${processor/aarch64/arm64}-linux-gcc" --enable-pic \
		--enable-vp9-highbitdepth --disable-vp8-encoder --disable-vp9-encoder \
		--disable-examples --disable-tools --disable-docs --disable-unit-tests
	make install
}

# High-throughput JPEG 2000
build_openjpeg2() {
	cmake -B out -DCMAKE_SYSTEM_NAME=Linux -DCMAKE_SYSTEM_PROCESSOR="$processor" -DCMAKE_BUILD_TYPE=None \
		-DCMAKE_INSTALL_PREFIX="$prefix" -DBUILD_SHARED_LIBS=OFF -DBUILD_CODEC=OFF
	make -C out install
}

build_x264() {
	./configure --prefix="$prefix" --host="$triplet" --cross-prefix="$triplet-" --enable-static --enable-pic \
		--bit-depth=8 --disable-cli --disable-opencl
	make install
}

# The encoder of prepared AV1
build_svt-av1() {
	# Unless they are hidden, its pointers to functions each take a place in the table of addresses, and on arm64 that
	# outgrows what the C library can reach.
	sed -i 's/define RTCD_EXTERN extern/& __attribute__((visibility("hidden")))/' Source/Lib/*/Codec/*_rtcd.h
	cmake -B out -DCMAKE_SYSTEM_NAME=Linux -DCMAKE_SYSTEM_PROCESSOR="$processor" -DCMAKE_BUILD_TYPE=Release \
		-DCMAKE_CXX_COMPILER="$triplet-g++" -DCMAKE_INSTALL_PREFIX="$prefix" -DCMAKE_INSTALL_LIBDIR=lib -DENABLE_NASM=ON \
		-DBUILD_SHARED_LIBS=OFF -DBUILD_APPS=OFF -DBUILD_DEC=OFF -DREPRODUCIBLE_BUILDS=ON
	make -C out install
}

# All of FFmpeg's own codecs, demuxers and filters are kept, so that no list here can fall behind the encoder.
# It reads from memory, so it needs no protocols. A static program can't load iconv's tables.
build_ffmpeg() {
	./configure --prefix="$prefix" --cross-prefix="$triplet-" --arch="$processor" --target-os=linux --toolchain=hardened \
		--pkg-config=pkg-config --pkg-config-flags=--static --extra-cflags="-I$prefix/include" --extra-ldflags="-L$prefix/lib" \
		--enable-gpl --enable-pic --disable-autodetect --disable-debug --disable-programs --disable-doc \
		--disable-avdevice --disable-postproc --disable-network --disable-protocols --disable-muxers --disable-iconv \
		--enable-zlib --enable-bzlib --enable-lzma --enable-libdav1d --enable-libopenjpeg --enable-libvpx
	make install-libs install-headers
}

for name in zlib bzip2 xz-utils dav1d libvpx openjpeg2 x264 svt-av1 ffmpeg; do
	dsc=$(grep -oE "${name}_.*" "$pins")
	dpkg-source --no-check --no-copy --extract "$sources/$dsc" "$work/$name" # sources.sh has checked it
	cd "$work/$name"
	"build_$name"
	mkdir -p "$prefix/licences/${dsc%.dsc}"
	find . debian -maxdepth 1 -type f \( -name 'COPYING*' -o -name 'LICENSE*' -o -name 'PATENTS*' -o -name copyright \) \
		-exec cp -t "$prefix/licences/${dsc%.dsc}" {} +
done
