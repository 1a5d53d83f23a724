//! Generates the trait, the reference type and the dispatcher of an interface.

use proc_macro2::{Span, TokenStream};
use quote::{ToTokens, format_ident, quote, quote_spanned};
use syn::ext::IdentExt;
use syn::spanned::Spanned;
use syn::{Attribute, Ident, Type};

use crate::parse::{Interface, Method, Parameter};

pub(crate) fn generate_interface(interface: &Interface) -> TokenStream {
    let definition = generate_trait(interface);
    let Interface { visibility, name, methods, .. } = interface;
    let reference = format_ident!("{name}Ref");
    let documentation = format!("A reference to a local or remote object that implements [`{name}`].");
    let argument_structs = methods.iter().map(generate_argument_struct);
    let stubs = methods.iter().map(|method| generate_stub(name, method));
    let summary =
        methods.iter().fold(name.unraw().to_string(), |text, method| format!("{text}\n{}", method.name.unraw()));
    let (dispatcher, description) = (generate_dispatcher(interface), generate_description(interface));
    quote! {
        #definition

        #[doc = #documentation]
        #[derive(Clone, Debug, ::tercet::__private::serde::Serialize, ::tercet::__private::serde::Deserialize)]
        #[serde(crate = "::tercet::__private::serde", transparent)]
        #visibility struct #reference(::tercet::Reference);

        #[allow(dead_code, deprecated, non_camel_case_types, unused_imports, unused_mut, clippy::all)]
        const _: () = {
            use ::tercet::__private::{PlainArgument as _, PlainResult as _};

            #(#argument_structs)*
            #description

            impl #reference {
                /// Hosts `object` on `node`. The object is dropped when its last reference is released.
                pub fn new<__Object: #name>(node: &::tercet::Node, object: __Object) -> Self {
                    let (summary, object) = (<Self as ::tercet::Remote>::__SUMMARY, ::std::sync::Arc::new(object));
                    Self(::tercet::__private::host_object(node, summary.into(), #dispatcher))
                }

                #(#stubs)*
            }

            impl ::tercet::Remote for #reference {
                const __SUMMARY: &'static str = #summary;

                fn from_reference(reference: ::tercet::Reference) -> Self {
                    Self(reference)
                }

                fn as_reference(&self) -> &::tercet::Reference {
                    &self.0
                }
            }
        };
    }
}

fn generate_trait(Interface { attributes, visibility, name, methods }: &Interface) -> TokenStream {
    let declarations = methods.iter().map(|method| {
        let attributes = &method.attributes;
        let signature = generate_signature(method);
        match &method.default_body {
            Some(body) => quote!(#(#attributes)* #[allow(clippy::manual_async_fn)] #signature { async move #body }),
            None => quote!(#(#attributes)* #signature;),
        }
    });
    let delegations = methods.iter().map(|method| {
        let conditions = select_attributes(&method.attributes, &["cfg"]);
        let signature = generate_signature(method);
        let method_name = &method.name;
        let arguments = method.context.iter().chain(&method.parameters).map(|parameter| &parameter.name);
        quote!(#(#conditions)* #signature { <__Object as #name>::#method_name(self, #(#arguments),*) })
    });
    quote! {
        #(#attributes)*
        #visibility trait #name: ::core::marker::Send + ::core::marker::Sync + 'static {
            #(#declarations)*
        }

        #[allow(deprecated)]
        impl<__Object: #name> #name for ::std::sync::Arc<__Object> {
            #(#delegations)*
        }
    }
}

fn generate_signature(Method { name, context, parameters, result_type, .. }: &Method) -> TokenStream {
    let inputs = context.iter().chain(parameters).map(|Parameter { name, value_type, .. }| quote!(#name: #value_type));
    quote!(fn #name(&self, #(#inputs),*) -> impl ::core::future::Future<Output = #result_type> + ::core::marker::Send)
}

fn generate_argument_struct(method: &Method) -> TokenStream {
    let conditions = select_attributes(&method.attributes, &["cfg"]);
    let struct_name = format_argument_struct_name(method);
    let fields = method.parameters.iter().map(|parameter| {
        let Parameter { serde_attributes, name, value_type, .. } = parameter;
        let wire_name = parameter.wire_name();
        let needs_rename = name.unraw() != wire_name && parameter.find_serde_option(&["rename"]).is_none();
        let rename = needs_rename.then(|| quote!(#[serde(rename = #wire_name)]));
        quote!(#rename #(#serde_attributes)* #name: #value_type)
    });
    quote! {
        #(#conditions)*
        #[derive(::tercet::__private::serde::Serialize, ::tercet::__private::serde::Deserialize)]
        #[serde(crate = "::tercet::__private::serde", expecting = "a map of arguments by parameter name")]
        struct #struct_name { #(#fields),* }
    }
}

fn generate_stub(interface_name: &Ident, method: &Method) -> TokenStream {
    let interface_name = interface_name.unraw().to_string();
    let Method { name, parameters, result_type, .. } = method;
    let attributes = select_attributes(&method.attributes, &["cfg", "doc", "deprecated", "allow"]);
    let wire_name = name.unraw().to_string();
    let struct_name = format_argument_struct_name(method);
    let names: Vec<_> = parameters.iter().map(|parameter| &parameter.name).collect();
    let types = parameters.iter().map(|parameter| &parameter.value_type);
    let marks = parameters.iter().filter(|parameter| parameter.must_be_understood).map(|parameter| {
        let (Parameter { name, value_type, .. }, sent_name) = (parameter, parameter.find_sent_name());
        quote!(<::tercet::__private::ArgumentType<#value_type>>::is_given(&#name).then_some(#sent_name))
    });
    quote! {
        #(#attributes)*
        pub fn #name(&self, #(#names: #types),*) -> ::tercet::Call<#result_type> {
            let __must_understand: [::core::option::Option<&str>; _] = [#(#marks),*];
            ::tercet::Call::start(
                &self.0,
                ::tercet::__private::Method {
                    interface: #interface_name,
                    name: ::tercet::__private::MethodName::const_new(#wire_name),
                    returns_reference: <::tercet::__private::ResultType<#result_type>>::RETURNS_REFERENCE,
                },
                &#struct_name { #(#names),* },
                ::core::iter::Iterator::flatten(::core::iter::IntoIterator::into_iter(__must_understand)),
            )
        }
    }
}

/// Generates the closure that owns the variable `object`.
fn generate_dispatcher(Interface { name, methods, .. }: &Interface) -> TokenStream {
    let arms = methods.iter().map(|method| generate_dispatch_arm(name, method));
    quote! {
        move |mut call| {
            let _object = ::std::sync::Arc::clone(&object);
            match call.method {
                #(#arms)*
                ::tercet::__private::DESCRIBE_METHOD => {
                    let handler = async { ::tercet::__private::encode_result(&__describe(), false) };
                    ::core::result::Result::Ok(::tercet::__private::Handler::new(true, handler))
                }
                _ => ::core::result::Result::Err(::tercet::RequestError::UnknownMethod),
            }
        }
    }
}

fn generate_description(Interface { attributes, name, methods, .. }: &Interface) -> TokenStream {
    let wire_name = name.unraw().to_string();
    let documentation = generate_documentation(attributes);
    let type_collection = methods.iter().map(generate_type_collection);
    let descriptions = methods.iter().map(generate_method_description);
    quote! {
        fn __describe() -> ::tercet::InterfaceDescription {
            let mut types = ::tercet::__private::TypeCollector::default();
            #(#type_collection)*
            ::tercet::InterfaceDescription {
                name: #wire_name.into(),
                documentation: #documentation,
                methods: ::std::vec![#(#descriptions),*],
                types: types.finish(),
            }
        }
    }
}

fn generate_dispatch_arm(interface_name: &Ident, method: &Method) -> TokenStream {
    let Method { name, is_concurrent, result_type, .. } = method;
    let conditions = select_attributes(&method.attributes, &["cfg"]);
    let wire_name = name.unraw().to_string();
    let struct_name = format_argument_struct_name(method);
    let fields = method.parameters.iter().map(|parameter| &parameter.name);
    let accepted_names = method.parameters.iter().flat_map(Parameter::list_accepted_names);
    let context: Vec<_> = method.context.iter().map(|_| quote!(context)).collect();
    let encode = quote_spanned!(result_type.span()=> <::tercet::__private::ResultType<#result_type>>::encode_result);
    quote! {
        #(#conditions)*
        #wire_name => {
            let _arguments: #struct_name = call.decode_arguments(|name| [#(#accepted_names),*].contains(&name))?;
            #(let #context = call.into_context();)*
            ::core::result::Result::Ok(::tercet::__private::Handler::new(#is_concurrent, async move {
                #encode(&<__Object as #interface_name>::#name(&_object, #(#context,)* #(_arguments.#fields),*).await)
            }))
        }
    }
}

fn generate_method_description(method: &Method) -> TokenStream {
    let conditions = select_attributes(&method.attributes, &["cfg"]);
    let name = method.name.unraw().to_string();
    let documentation = generate_documentation(&method.attributes);
    let describe = |parameter: &Parameter| Some((parameter.find_described_name()?, format_type(&parameter.value_type)));
    let (names, types): (Vec<_>, Vec<_>) = method.parameters.iter().filter_map(describe).unzip();
    let result_type = format_type(&method.result_type);
    let is_concurrent = method.is_concurrent;
    quote! {
        #(#conditions)*
        ::tercet::MethodDescription {
            name: #name.into(),
            documentation: #documentation,
            parameters: ::std::vec![
                #(::tercet::ParameterDescription { name: #names.into(), type_name: #types.into() }),*
            ],
            return_type: #result_type.into(),
            is_concurrent: #is_concurrent,
        }
    }
}

fn generate_type_collection(method: &Method) -> TokenStream {
    let conditions = select_attributes(&method.attributes, &["cfg"]);
    let (struct_name, result_type) = (format_argument_struct_name(method), &method.result_type);
    quote! {
        #(#conditions)*
        {
            types.add_arguments::<#struct_name>();
            types.add::<#result_type>();
        }
    }
}

fn generate_documentation(attributes: &[Attribute]) -> TokenStream {
    let lines = select_attributes(attributes, &["doc"])
        .filter_map(|attribute| attribute.meta.require_name_value().ok())
        .map(|meta| &meta.value);
    quote!(::tercet::__private::join_documentation(&[#(#lines),*]))
}

fn select_attributes<'a>(attributes: &'a [Attribute], names: &'a [&str]) -> impl Iterator<Item = &'a Attribute> {
    attributes.iter().filter(|attribute| names.iter().any(|name| attribute.path().is_ident(name)))
}

fn format_argument_struct_name(method: &Method) -> Ident {
    format_ident!("__{}_arguments", method.name, span = Span::call_site())
}

/// Formats a type without the spaces that a token stream puts around punctuation.
fn format_type(value_type: &Type) -> String {
    let compact: String = value_type.to_token_stream().to_string().split_whitespace().collect();
    compact.replace(',', ", ").replace(';', "; ")
}
