//! The terminal's alternate screen.

use std::io::{self, Write};

use anyhow::Result;
use crossterm::event::{Event, EventStream, KeyCode, KeyModifiers};
use crossterm::style::Print;
use crossterm::terminal::{self, Clear, ClearType, EnterAlternateScreen, LeaveAlternateScreen};
use crossterm::{cursor, execute, queue};
use futures_util::TryStreamExt;

/// Restores the terminal on drop.
pub struct Screen(());

impl Screen {
    pub fn open() -> io::Result<Self> {
        terminal::enable_raw_mode()?;
        let screen = Self(());
        execute!(io::stdout(), EnterAlternateScreen, cursor::Hide)?;
        Ok(screen)
    }

    /// Replaces the screen's contents with as much of `lines` as fits.
    pub fn draw_lines(&self, lines: &[String]) -> Result<()> {
        let (column_count, row_count) = terminal::size()?;
        let mut output = io::stdout().lock();
        for (row, line) in (0..row_count).zip(lines) {
            let line = format!("{line:.*}", usize::from(column_count).saturating_sub(1));
            queue!(output, cursor::MoveTo(0, row), Print(line), Clear(ClearType::UntilNewLine))?;
        }
        queue!(output, Clear(ClearType::FromCursorDown))?;
        Ok(output.flush()?)
    }

    pub async fn wait_for_quit_key(&self) -> Result<()> {
        let mut events = EventStream::new();
        while let Some(event) = events.try_next().await? {
            if let Event::Key(key) = event
                && matches!(
                    (key.code, key.modifiers),
                    (KeyCode::Char('q') | KeyCode::Esc, _) | (KeyCode::Char('c'), KeyModifiers::CONTROL)
                )
            {
                break;
            }
        }
        Ok(())
    }
}

impl Drop for Screen {
    fn drop(&mut self) {
        // These fail only if the terminal is gone.
        let _ = execute!(io::stdout(), cursor::Show, LeaveAlternateScreen);
        let _ = terminal::disable_raw_mode();
    }
}
