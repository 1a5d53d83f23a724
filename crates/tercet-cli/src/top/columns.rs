//! The text of cells and tables.

use tercet::NodeId;

const MAX_NAME_WIDTH: usize = 32;

/// A title, and the text of a row's cell. A title that starts with `<` aligns its column to the left.
pub type Column<R> = (&'static str, fn(&R) -> String);

/// Returns a line of titles and a line for each row.
pub fn format_table<R>(columns: &[Column<R>], rows: &[R]) -> Vec<String> {
    let mut lines = vec![String::new(); rows.len() + 1];
    for (title, format_cell) in columns {
        let cells = Vec::from_iter([title.replace('<', "")].into_iter().chain(rows.iter().map(format_cell)));
        let width = cells.iter().map(|cell| cell.chars().count()).max().unwrap_or(0);
        for (line, cell) in lines.iter_mut().zip(cells) {
            *line += &if title.starts_with('<') { format!("{cell:<width$} ") } else { format!("{cell:>width$} ") };
        }
    }
    lines.iter().map(|line| line.trim_end().to_owned()).collect()
}

/// A node chooses its own name, so it is limited to one word of printable text.
pub fn format_name(name: &str, node_id: NodeId) -> String {
    if name.is_empty() || name == node_id.to_string() {
        return "-".to_owned();
    }
    name.escape_debug().take(MAX_NAME_WIDTH).collect::<String>().replace(' ', "_")
}

/// Joins words that a node has reported with commas, as printable text.
pub fn format_words(words: &[impl AsRef<str>]) -> String {
    let text = Vec::from_iter(words.iter().map(AsRef::as_ref)).join(",");
    if text.is_empty() { "-".to_owned() } else { text.escape_debug().to_string().replace(' ', "_") }
}

/// Formats microseconds as milliseconds. Zero means that there is no measurement.
pub fn format_millis(microseconds: u64) -> String {
    let precision = if microseconds < 10_000 { 2 } else { 0 };
    if microseconds == 0 { "-".to_owned() } else { format!("{:.precision$}", microseconds as f64 / 1e3) }
}

pub fn format_percent(per_mille: u64) -> String {
    format!("{:.1}", per_mille as f64 / 10.0)
}

pub fn format_rate(rate: Option<u64>) -> String {
    rate.map_or("-".to_owned(), format_quantity)
}

/// Formats `quantity` in at most six characters, with an SI prefix.
pub fn format_quantity(quantity: u64) -> String {
    if quantity < 1000 {
        return quantity.to_string();
    }
    let scaled = "kMGTPE".chars().zip(1..).map(|(prefix, exponent)| (quantity as f64 / 1e3_f64.powi(exponent), prefix));
    let (value, prefix) = scaled.into_iter().find(|(value, _)| *value < 999.95).expect("u64::MAX is 18.4E");
    format!("{value:.1}{prefix}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn format_quantities_at_prefix_boundaries() {
        let formatted = [999, 1000, 999_949, 999_999, u64::MAX].map(format_quantity);
        assert_eq!(formatted, ["999", "1.0k", "999.9k", "1.0M", "18.4E"]);
    }

    #[test]
    fn keep_a_name_in_its_cell() {
        let format = |name: &str| format_name(name, NodeId::from_bytes([0; 32]));
        assert_eq!(format("a\nb \u{1b}[2J\u{202e}"), r"a\nb_\u{1b}[2J\u{202e}");
        assert_eq!(format(&"x".repeat(1000)).len(), MAX_NAME_WIDTH);
    }
}
