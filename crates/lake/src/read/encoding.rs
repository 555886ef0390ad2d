//! Text in other encodings, as UTF-8.

use std::io::{BufRead, BufReader, Cursor, Read, Result};

use encoding_rs::{Decoder, DecoderResult, Encoding, UTF_8};

const BUFFER_BYTES: usize = 1 << 13;
/// No UTF-8 text has this byte.
const INVALID: u8 = 0xff;

/// A byte order mark outweighs `label`. Invalid input stays invalid, so that a reader refuses it and names its row.
pub fn as_utf8(mut stream: Box<dyn Read + Send>, label: Option<&str>) -> Result<Box<dyn Read + Send>> {
    let mut start = Vec::new();
    stream.by_ref().take(3).read_to_end(&mut start)?;
    let named = label.and_then(|it| Encoding::for_label(it.as_bytes())).unwrap_or(UTF_8);
    let (encoding, mark_bytes) = Encoding::for_bom(&start).unwrap_or((named, 0));
    let stream = Cursor::new(start.split_off(mark_bytes)).chain(stream);
    if encoding == UTF_8 {
        return Ok(Box::new(stream));
    }
    let decoder = encoding.new_decoder_without_bom_handling();
    Ok(Box::new(Decoding {
        input: BufReader::new(stream),
        decoder,
        output: Cursor::default(),
        has_ended: false,
    }))
}

struct Decoding<R> {
    input: R,
    decoder: Decoder,
    output: Cursor<Vec<u8>>,
    has_ended: bool,
}

impl<R: BufRead> Read for Decoding<R> {
    fn read(&mut self, buffer: &mut [u8]) -> Result<usize> {
        while self.output.fill_buf()?.is_empty() && !self.has_ended {
            let (input, mut output) = (self.input.fill_buf()?, vec![0; BUFFER_BYTES]);
            let (outcome, read, written) =
                self.decoder.decode_to_utf8_without_replacement(input, &mut output, input.is_empty());
            self.has_ended = input.is_empty() && outcome == DecoderResult::InputEmpty;
            self.input.consume(read);
            output.truncate(written);
            output.extend(matches!(outcome, DecoderResult::Malformed(..)).then_some(INVALID));
            self.output = Cursor::new(output);
        }
        self.output.read(buffer)
    }
}
