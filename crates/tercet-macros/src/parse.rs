//! Validates an interface trait and reduces it to what code generation needs.

use proc_macro2::TokenStream;
use quote::ToTokens;
use syn::ext::IdentExt;
use syn::punctuated::Punctuated;
use syn::visit::{self, Visit};
use syn::{
    Attribute, Block, Error, FnArg, Generics, Ident, Item, LitStr, Meta, MetaList, Pat, PatType, Result, ReturnType,
    Signature, Token, TraitItem, Type, Visibility, parse_quote,
};

pub(crate) struct Interface {
    pub attributes: Vec<Attribute>,
    pub visibility: Visibility,
    pub name: Ident,
    pub methods: Vec<Method>,
}

pub(crate) struct Method {
    /// All attributes except `#[concurrent]`.
    pub attributes: Vec<Attribute>,
    pub name: Ident,
    pub is_concurrent: bool,
    pub context: Option<Parameter>,
    /// The parameters that the caller sends.
    pub parameters: Vec<Parameter>,
    pub result_type: Type,
    pub default_body: Option<Block>,
}

pub(crate) struct Parameter {
    pub serde_attributes: Vec<Attribute>,
    pub must_be_understood: bool,
    pub name: Ident,
    pub value_type: Type,
}

impl Parameter {
    /// The key that the host reads in the argument map. Marking a parameter as unused does not change it.
    pub fn wire_name(&self) -> String {
        self.find_key("deserialize")
    }

    /// The key that the caller writes.
    pub fn find_sent_name(&self) -> String {
        self.find_key("serialize")
    }

    /// The keys whose values reach this parameter.
    pub fn list_accepted_names(&self) -> Vec<String> {
        let aliases = self.list_serde_options().filter(|option| option.path().is_ident("alias")).filter_map(find_text);
        let name = self.find_described_name().filter(|name| !name.is_empty());
        name.map_or(Vec::new(), |name| aliases.chain([name]).collect())
    }

    fn find_key(&self, direction: &str) -> String {
        let find_name = |option: Meta| match option {
            Meta::List(list) => find_text(list_options(&list).find(|inner| inner.path().is_ident(direction))?),
            option => find_text(option),
        };
        match self.find_serde_option(&["rename"]).map(find_name) {
            Some(Some(name)) => name,
            Some(None) => self.name.unraw().to_string(),
            None => self.name.unraw().to_string().trim_start_matches('_').to_owned(),
        }
    }

    /// The name in the description: empty if the fields are flattened, and `None` if the host reads no key.
    pub fn find_described_name(&self) -> Option<String> {
        let name = if self.find_serde_option(&["flatten"]).is_some() { String::new() } else { self.wire_name() };
        self.find_serde_option(&["skip", "skip_deserializing"]).is_none().then_some(name)
    }

    /// Serde reports the errors in its attributes.
    pub fn find_serde_option(&self, names: &[&str]) -> Option<Meta> {
        self.list_serde_options().find(|option| names.iter().any(|name| option.path().is_ident(name)))
    }

    fn list_serde_options(&self) -> impl Iterator<Item = Meta> {
        self.serde_attributes.iter().filter_map(|attribute| attribute.meta.require_list().ok()).flat_map(list_options)
    }

    fn is_context(&self) -> bool {
        let path = self.value_type.to_token_stream().to_string().replace(' ', "");
        matches!(path.as_str(), "Context" | "tercet::Context" | "::tercet::Context")
    }
}

fn list_options(list: &MetaList) -> impl Iterator<Item = Meta> + use<> {
    list.parse_args_with(Punctuated::<Meta, Token![,]>::parse_terminated).into_iter().flatten()
}

fn find_text(option: Meta) -> Option<String> {
    let value = option.require_name_value().ok()?.value.to_token_stream();
    syn::parse2::<LitStr>(value).ok().map(|literal| literal.value())
}

pub(crate) fn parse_interface(options: TokenStream, item: TokenStream) -> Result<Interface> {
    let has_concurrent_option = syn::parse2::<Ident>(options.clone()).is_ok_and(|option| option == "concurrent");
    if !options.is_empty() && !has_concurrent_option {
        return Err(Error::new_spanned(options, "the only option of `#[tercet::interface]` is `concurrent`"));
    }
    let item = match syn::parse2(item)? {
        Item::Trait(item) => item,
        other => return Err(Error::new_spanned(other, "`#[tercet::interface]` applies only to a trait")),
    };
    reject_generics(&item.generics, "an interface")?;
    if !item.supertraits.is_empty() {
        let message = "an interface cannot have supertraits; `Send + Sync + 'static` is implied";
        return Err(Error::new_spanned(item.supertraits, message));
    }
    if let Some(keyword) = item.unsafety {
        return Err(Error::new_spanned(keyword, "an interface cannot be `unsafe`"));
    }
    if let Some(attribute) = item.attrs.iter().find(|attribute| attribute.path().is_ident("concurrent")) {
        return Err(Error::new_spanned(attribute, "write `#[tercet::interface(concurrent)]` for a whole interface"));
    }
    let methods =
        item.items.into_iter().map(|item| parse_method(item, has_concurrent_option)).collect::<Result<_>>()?;
    Ok(Interface { attributes: item.attrs, visibility: item.vis, name: item.ident, methods })
}

fn parse_method(item: TraitItem, is_interface_concurrent: bool) -> Result<Method> {
    let TraitItem::Fn(function) = item else {
        return Err(Error::new_spanned(item, "an interface can contain only `async fn` methods"));
    };
    check_signature(&function.sig)?;

    let (concurrent, attributes): (Vec<_>, Vec<_>) =
        function.attrs.into_iter().partition(|attribute| attribute.path().is_ident("concurrent"));
    for attribute in &concurrent {
        attribute.meta.require_path_only()?;
    }

    let mut context = None;
    let mut parameters = Vec::<Parameter>::new();
    for (index, input) in function.sig.inputs.into_iter().enumerate() {
        let FnArg::Typed(input) = input else { continue };
        let parameter = parse_parameter(input)?;
        if parameter.is_context() && index == 1 {
            context = Some(parameter);
        } else if parameter.is_context() {
            let message = "`Context` must be the first parameter after `&self`";
            return Err(Error::new_spanned(parameter.value_type, message));
        } else if parameters.iter().any(|other| other.wire_name() == parameter.wire_name()) {
            let message = format!("two parameters are sent under the name `{}`", parameter.wire_name());
            return Err(Error::new_spanned(parameter.name, message));
        } else {
            parameters.push(parameter);
        }
    }

    let result_type = match function.sig.output {
        ReturnType::Default => parse_quote!(()),
        ReturnType::Type(_, result_type) => *result_type,
    };
    check_type(&result_type)?;
    Ok(Method {
        attributes,
        name: function.sig.ident,
        is_concurrent: is_interface_concurrent || !concurrent.is_empty(),
        context,
        parameters,
        result_type,
        default_body: function.default,
    })
}

fn check_signature(signature: &Signature) -> Result<()> {
    reject_generics(&signature.generics, "an interface method")?;
    let name = &signature.ident;
    let has_shared_receiver =
        signature.receiver().is_some_and(|receiver| receiver.reference.is_some() && receiver.mutability.is_none());
    let requirement = if signature.asyncness.is_none() {
        "must be an `async fn`"
    } else if signature.unsafety.is_some() || signature.abi.is_some() {
        "cannot be `unsafe` or `extern`"
    } else if !has_shared_receiver {
        "must take `&self`, because calls on different references run concurrently; keep mutable state in a `Mutex`"
    } else if name == "new" {
        "conflicts with the constructor of the generated reference type; rename it"
    } else {
        return Ok(());
    };
    Err(Error::new_spanned(name, format!("method `{name}` {requirement}")))
}

fn parse_parameter(input: PatType) -> Result<Parameter> {
    let name = match *input.pat {
        Pat::Ident(pattern) if pattern.by_ref.is_none() && pattern.mutability.is_none() && pattern.subpat.is_none() => {
            pattern.ident
        }
        other => return Err(Error::new_spanned(other, "arguments are sent by name; use a plain identifier")),
    };
    let (serde_attributes, marks): (Vec<_>, Vec<_>) =
        input.attrs.into_iter().partition(|attribute| attribute.path().is_ident("serde"));
    if let Some(attribute) =
        marks.iter().find(|mark| !matches!(&mark.meta, Meta::Path(path) if path.is_ident("must_understand")))
    {
        return Err(Error::new_spanned(attribute, "a parameter accepts only `#[serde(...)]` and `#[must_understand]`"));
    }
    check_type(&input.ty)?;
    let parameter = Parameter { serde_attributes, must_be_understood: !marks.is_empty(), name, value_type: *input.ty };
    let is_unnamed =
        parameter.is_context() || parameter.find_serde_option(&["flatten", "skip", "skip_serializing"]).is_some();
    match marks.first() {
        Some(mark) if is_unnamed => {
            Err(Error::new_spanned(mark, "`#[must_understand]` needs an argument that is sent under its own name"))
        }
        _ => Ok(parameter),
    }
}

fn reject_generics(generics: &Generics, subject: &str) -> Result<()> {
    match &generics.where_clause {
        _ if !generics.params.is_empty() => Err(Error::new_spanned(generics, format!("{subject} cannot be generic"))),
        Some(clause) => Err(Error::new_spanned(clause, format!("{subject} cannot have a `where` clause"))),
        None => Ok(()),
    }
}

/// Rejects types that cannot be deserialized as owned values.
fn check_type(value_type: &Type) -> Result<()> {
    struct Checker(Result<()>);

    impl Visit<'_> for Checker {
        fn visit_type(&mut self, value_type: &Type) {
            let message = match value_type {
                Type::Reference(_) => "arguments and results must be owned; use `String`, `Vec<T>` or `Bytes`",
                Type::ImplTrait(_) => "arguments and results must have concrete types, not `impl Trait`",
                Type::Path(path) if path.path.is_ident("Self") => {
                    "`Self` cannot be sent; use the generated reference type"
                }
                _ => return visit::visit_type(self, value_type),
            };
            self.0 = Err(Error::new_spanned(value_type, message));
        }
    }

    let mut checker = Checker(Ok(()));
    checker.visit_type(value_type);
    checker.0
}
