# A scaler of our own, and a quicker tone map

## The problem
swscale took 0.4 s of a 1080p30 source's segment, which at 360p is twice what x264 takes. Only to read and write the pictures takes 0.04 s. The tone map took 2.6 s of a 4K HDR segment at 1080p.

Figures are CPU seconds for 4 s of video, on a busy AMD EPYC virtual machine whose speed wanders by a third.

## Scaling
| from 1080p30 to | 360p | 480p | 720p | RMS distance from swscale |
|---|---|---|---|---|
| swscale, bicubic and exact | 0.37 | 0.44 | 0.44 | |
| libyuv, box | 0.12 | 0.30 | 0.32 | 0.7 to 3.7 |
| libyuv, bilinear | 0.04 | 0.13 | 0.32 | 0.7 to 2.6 |
| zimg, bicubic | 0.14 | 0.20 | 0.19 | under 0.1 |
| zimg without vectors | 2.7 | 4.0 | 4.5 | the same bytes |
| **`engine/scale`,** AVX-512 | 0.10 | 0.12 | 0.14 | |
| the same, AVX2 | 0.16 | 0.10 | 0.15 | the same bytes |
| the same, plain C on SSE2 | 0.9 | 1.3 | 1.4 | the same bytes |

libyuv has no filter as good. zimg came close, and would have been less code. It lost because its bytes would be those of whichever version is installed, and a title's must outlive that.

The scaler filters down, transposes a band, and filters down again, so one kernel of 16-bit multiplications serves both ways, at any ratio and depth. I expected 0.05 s. The first version took 0.15 to 0.20, and 38% of that was one load that waited for memory. It now fetches the next rows while it filters.

Alone it took a whole 720p segment from 3.93 s to 3.59. On six kinds of filmed picture at 480p and 720p (grain, a dark scene, water, leaves, a still camera and a cartoon), bits moved by at most 1.1%, and the worst frame's SSIM by at most 0.02 dB. The water and leaves are photographs under a moving displacement. VMAF was not at hand.

**The cost:** an x86 processor without AVX2 was slower than with swscale. Vector code for SSE2 later halved its time, from 0.41, 0.58 and 0.64 s to 0.21, 0.26 and 0.36, where AVX2 took 0.06 to 0.10. The code for NEON gives the same bytes under QEMU, and has not been timed. RGB and other layouts still go through swscale.

## The tone map
| | 1080p24 |
|---|---|
| Go | 2.6 |
| **C in short loops that a compiler vectorizes,** AVX2 or AVX-512 | 0.95 |
| the same with look-ups assembled into vectors | 0.95 |
| the same with AVX-512's gathers | 1.4 |

Its bytes are unchanged, so old titles gain too. Two thirds of what is left is six look-ups a pixel. Curves that fit in registers would remove those, but change the bytes. That was not built.
