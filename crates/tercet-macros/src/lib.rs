//! The `#[tercet::interface]` attribute. Use it through the `tercet` crate, which documents it.

mod generate;
mod parse;

use proc_macro::TokenStream;

/// The attribute is implemented in the `tercet-macros` crate.
#[proc_macro_attribute]
pub fn interface(options: TokenStream, item: TokenStream) -> TokenStream {
    match parse::parse_interface(options.into(), item.into()) {
        Ok(interface) => generate::generate_interface(&interface).into(),
        Err(error) => error.into_compile_error().into(),
    }
}
