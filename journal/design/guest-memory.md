# The guest allocator and code size

## Problem

The engine resets an instance by copying its initial memory, and discards an instance whose memory grew. With Rust's default Wasm
allocator, a counter's delivery took as long as creating an instance.

## Measurements

`increment` on `counter-v1` through the engine alone, reset included: three alternating runs of 50,000 deliveries. The machine had a load
average of about 48 on 32 cores, so fuel is the steadier figure. `test-probe` is the largest test component.

| Build | µs | Fuel | Counter: code bytes | Probe: code bytes |
|---|---|---|---|---|
| Default allocator | 65.5, 69.4, 60.9 | 10,911 | 128,764 | 424,419 |
| 40 KiB static heap, power-of-two free lists (chosen) | 3.7, 3.2, 2.9 | 9,447 | 104,031 | 359,761 |
| The same, with eight codec helpers not inlined | 3.8, 4.4, 2.9 | 9,981 | 100,196 | 322,509 |
| That, with `opt-level = "s"` | 4.1, 3.8, 3.3 | 12,763 | 83,437 | 223,011 |

The allocator alone gains about 20 times. Both size reductions cost fuel on every delivery and save only compilation, which happens once
and off the message path, so neither was kept. Every build has 2 initial pages.

The heap became 1 MiB once [card marking](guest-memory-reset.md) made its size free. It is a static array, not the space after the data segment, so that its size does not depend on how much of the last page the data
leaves. A bump allocator without free lists was only reasoned about: a loop over a large collection would reach the memory limit.
