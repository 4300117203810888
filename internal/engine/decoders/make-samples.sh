#!/bin/sh
# Made the samples in this folder. Their bytes are part of a build's name, so keep those of a released recipe.
set -eu
picture=testsrc2=s=64x48:r=25:d=0.16
ffmpeg="ffmpeg -v error -y"
$ffmpeg -f lavfi -i "$picture" -map 0 -map 0 -map 0 -map 0 -map 0 -map 0 -fflags +bitexact -flags +bitexact \
	-c:0 libx264 -x264-params b-adapt=0:bframes=2 -bsf:0 filter_units=remove_types=6 \
	-c:1 libx265 -c:2 libx265 -pix_fmt:2 yuv420p10le -x265-params log-level=none:info=0:b-adapt=0:bframes=2 \
	-c:3 libvpx -c:4 libvpx-vp9 -c:5 libaom-av1 exact.mkv
$ffmpeg -f lavfi -i "$picture" -f lavfi -i "aevalsrc=sin(9000*t*t+900*t)/2:s=48000:d=0.07" -fflags +bitexact -flags +bitexact \
	-map 0 -map 0 -map 0 -map 0 -map 1 -map 1 -map 1 -b:a 64k \
	-c:0 mpeg2video -bf:0 2 -c:1 mpeg4 -filter:2 trim=end_frame=1 -c:2 prores -filter:3 trim=end_frame=1 -c:3 mjpeg \
	-c:4 aac -c:5 ac3 -c:6 mp2 inexact.mkv
# ojph_compress is OpenJPH's.
$ffmpeg -f lavfi -i "$picture" -frames:v 1 one.ppm
ojph_compress -i one.ppm -o one.j2c -qstep 0.1
$ffmpeg -f image2 -c:v libopenjpeg -i one.j2c -f lavfi -i "$picture,trim=end_frame=2,format=yuva420p" -fflags +bitexact -flags +bitexact \
	-map 0 -map 1 -map 1 -c:0 copy -c:1 libvpx -auto-alt-ref 0 -c:2 libvpx-vp9 named.mkv
rm one.ppm one.j2c
