//! What checking and unpacking a stream costs, by the size of its pages, its packer and its checksum.
use bitpacking::{BitPacker, BitPacker8x};
use fastlanes::BitPacking;
use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
use std::hint::black_box;

const VALUES: usize = 256 << 20;

fn cpu_nanoseconds() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
}

#[target_feature(enable = "avx2")]
fn widen(distances: &[u32], out: &mut [i64]) {
    out.iter_mut().zip(distances).for_each(|(out, &distance)| *out = 7 + i64::from(distance));
}

fn measure(file: &[u32], bits: usize, page: usize, (packer, checksum): (&str, &str), run: usize) -> f64 {
    let (words, runs) = (page * bits / 32 + 3, ((32 << 20) / run).min(200_000));
    let starts = (0..runs).map(|at| (at.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 20) % (VALUES - run));
    let pages: Vec<usize> = starts.flat_map(|start| start / page..=(start + run - 1) / page).collect();
    let (mut distances, mut out, began) = (vec![0; page], vec![0; page.min(run)], cpu_nanoseconds());
    for (at, &number) in pages.iter().enumerate() {
        if let Some(next) = pages.get(at + (1024 / page).max(1)) {
            for word in file[next * words..][..words].iter().step_by(16) {
                unsafe { _mm_prefetch(std::ptr::from_ref(word).cast(), _MM_HINT_T0) };
            }
        }
        let content = &file[number * words..][..words];
        if packer == "fastlanes" {
            for (packed, out) in content[3..].chunks(32 * bits).zip(distances.chunks_mut(1024)) {
                unsafe { u32::unchecked_unpack(bits, packed, out) };
            }
        } else {
            for (packed, out) in content[3..].chunks(8 * bits).zip(distances.chunks_mut(256)) {
                BitPacker8x::new().decompress(bytemuck::cast_slice(packed), out, bits as u8);
            }
        }
        let bytes = &bytemuck::cast_slice(content)[2..];
        black_box(match checksum {
            "crc32fast" => crc32fast::hash(bytes),
            "crc-fast" => crc_fast::crc32_iso_hdlc(bytes),
            "crc-32c" => crc_fast::crc32_iscsi(bytes),
            _ => 0,
        });
        unsafe { widen(&distances, black_box(&mut out)) };
    }
    (cpu_nanoseconds() - began) / (runs * run) as f64
}

fn main() {
    let file: Vec<u32> = (0..VALUES as u32 * 3 / 4).map(|at| at.wrapping_mul(0x9e37_79b9)).collect();
    for bits in [20, 3] {
        for (page, packer) in
            [(256, "bitpacking"), (1024, "bitpacking"), (1024, "fastlanes"), (4096, "fastlanes")]
        {
            for checksum in ["none", "crc32fast", "crc-fast", "crc-32c"] {
                let best = |run| {
                    (0..3)
                        .map(|_| measure(&file, bits, page, (packer, checksum), run))
                        .fold(f64::MAX, f64::min)
                };
                println!(
                    "{bits:2} bits {page:4} {packer:10} {checksum:9} {:7.2?}",
                    [65536, 4000, 800, 16].map(best)
                );
            }
        }
    }
}
