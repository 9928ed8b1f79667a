//! Gives the same bytes to every decoder. None may panic, and what one accepts must read back the
//! same once it is written again.

#![no_main]

use convoy_formats::body::{self, BodyFormat};
use convoy_formats::{ReadOptions, archive, trackers};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let options = ReadOptions::default();
    for format in BodyFormat::ALL {
        if let Ok(parsed) = body::parse(format, bytes, &options) {
            let again = body::parse(format, &body::encode(format, &parsed.fixes), &options);
            assert_eq!(again.unwrap().fixes, parsed.fixes);
        }
    }
    trackers::osmand("", None, bytes, 1_780_315_200_000, &options);
    trackers::traccar(bytes, &ReadOptions::default());
    if let Ok(batch) = archive::decode(bytes) {
        let mut buffer = archive::Buffer::default();
        batch.iter().for_each(|(vehicle, fix, received)| buffer.push(vehicle, &fix, received));
        assert_eq!(archive::decode(&buffer.encode()).unwrap().fixes.len(), batch.fixes.len());
    }
});
